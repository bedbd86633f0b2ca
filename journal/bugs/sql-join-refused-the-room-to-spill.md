# A join was refused the memory with which to spill

## How it showed

Found by a developer, as a chance failure of `test_groupings_that_together_exceed_the_memory_spill_and_are_answered[join]`. With eight of its
joins at once, started 0 to 150 ms apart, 0.3.0 refused 1 of 232 with `53200`. Three runs of later code refused 5 of 240, 3 of 112 and 3 of 88 (M3).

## Cause

A build that printed each refusal showed the same three times. The join that came first held 36 to 66 MiB, had been told to spill, and was
refused some 35 or 58 KB for a partition's buffer. Its user held 111 to 116 MiB of a share of 128.

A connection may have three quarters of what its user's other connections leave. Those had grown since the table was granted, so the first
was over its share before it asked for anything. The gap between the ceilings for spillable and refusable memory should absorb that. But each
spilling join had 32 buffers that no grant covers, which doubled to nearly 60 KB to hold runs of 30 KiB, and the user also paid for 8 to 11 MiB of holes.

The first guess was the known issue of a hashed side that cannot spill. It is not that: the plan is the join that spills.

## Fix

- What `MemoryGrant` has granted as spillable is set aside before the three quarters are taken (MA6 in `memory_account.h`). That covers sorts,
  groupings and stored rows too, which also allocate in order to spill. The user's share and the ceilings are as before.
- A partition's run is written before it outgrows its buffer, so the buffers stay at 30 KiB.

## Tests

`Workspace.AnOperatorHasRoomToSpillThoughItsShareHasShrunkSinceItsGrant`, with the figures of one refusal, and
`Workspace.TheBuffersOfAJoinThatSpillsTakeAboutAMebibyte`. Both fail without the fix. With it, the eight joins were answered 648 times of 648.

## Cost

One atomic addition for each 64 KiB granted. A statement that has both kinds of memory may take more of its user's share, though never all.
A user whose whole share is in use is still refused, since each spilling join needs about 1 MiB.
