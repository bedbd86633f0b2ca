# The log on disk, and what a commit waits for

**In short.** Each sector of 512 bytes has its own header and checksum, and a batch is written and synced with one
request. We changed our minds twice about that request.

## Problem

A commit waits for one direct write and its sync on two of three nodes. The format
([docs/internals/log-format.md](../docs/internals/log-format.md)) has to make that one write enough, and after a crash it must still tell a
last write that was torn, which may be dropped, from damage to log that was acknowledged, which must be repaired.

## The format: reasoned, not measured

| Option | Why not |
|---|---|
| The bare stream, checked by its groups' checksums | Recycled files hold valid old groups. A cut has to erase. After damage the next group cannot be found |
| A frame for each sync, padded to 4 KiB | Never rewrites a block. But a lone commit of 200 bytes takes 20 times its size, so the log's limit would have no fixed relation to its positions |
| A checksum for each block of 4 KiB | Rewriting the last block can tear it, and take acknowledged bytes along |
| **A header in each sector of 512 bytes** | Chosen. It costs 3% and one checksum for each 496 bytes |

Two things came almost free with the header. It is stamped with the keeper's epoch, and sectors with an old stamp do not
count, so cutting the log takes just one write of the control file. And since each sector says what had been synced
before it, damage is known for what it is as soon as any later write exists.

## Measurements

Three nodes on one 32-core VM and one disk, **while other work kept the load average near 25**. `storage_bench`, 400,000
records a second (23 MiB/s) for 6 s, the variants in turn, three times. Append to durable, in ms:

| Variant | p50 | p99 |
|---|---|---|
| Two batches in flight, new segments filled with zeros (kept) | 0.54, 1.47, 0.89 | 3.8, 15.5, 6.5 |
| One batch in flight | 0.69, 0.69, 0.80 | 3.7, 11.3, 3.8 |
| No limit on batches | 0.54, 0.77, 0.78 | 8.0, 6.0, 16.3 |
| New segments only allocated | 0.87, 1.10, 1.02 | 6.0, 6.3, 4.4 |

The noise is larger than the differences, so these choose nothing; each variant was a changed constant and none was
committed. Only the zeros show a hint, of about 0.3 ms, and they double what is written until the log has reached its
working size. Two batches stay because on a long link one would add half a round trip.

Under the main job on the same busy machine (scale 2048, 4 memory nodes, 256 clients):

| Payments | Batch to durable: mean, p99 | Of that, a keeper's sync: mean, p99 | Syncs a second | Keeper's thread |
|---|---|---|---|---|
| One client | 0.44, under 3.1 ms | 0.31, under 2.1 ms | 900 | 0.10 cores |
| 60,000 a second | 0.78, under 3.1 ms | 0.31, under 1.0 ms | 2,100 | 0.18 cores |
| 125,000 a second | 0.66, under 3.1 ms | 0.29, under 1.0 ms | 2,600 | 0.20 cores |

## A wrong guess: that spare segments should be deleted

We kept at most half the limit as spare segments and deleted the rest, to be polite about disk. The storage benchmark
then showed one stall of 270 ms just after a bulk load, when 2 GiB were freed at once on a file system mounted with
`discard`. Spares are now deleted only to get under the limit. We did not confirm that this was the cause.

## One request or two? First we changed to two

The write first carried `RWF_DSYNC`, which syncs it in the same request and so saves a trip to the kernel. Under the
main job a keeper's sync then took 0.5 to 1.2 ms, with the flusher idle, while a blocking `pwritev2` of the same size to
the same disk at the same time took 0.25 ms. So it was not the disk. An asynchronous synced write is finished by a work
queue on the CPU that took the interrupt, this disk has one interrupt, and in that run other programs kept its CPU busy.
Any thread of ours could do the same. Standard rig on 26 cores, 512 clients, one run each:

| The keeper | Its sync, mean | Commit, mean | Transactions a second |
|---|---|---|---|
| Writes with `RWF_DSYNC` | 0.53 to 1.22 ms | 1.9 to 4.1 ms | 114,000 to 182,000 |
| Writes, then calls `fdatasync` (kept at the time, `d42511b`) | 0.35 to 0.38 ms | 1.1 to 1.3 ms | 197,000 to 211,000 |
| Blocks its thread in `pwritev2` | 0.30 ms | 1.3 ms | 191,000 to 207,000 |

Blocking gained nothing for a commit, and a stalled disk would have stopped the keeper from answering.

## Then we changed back

The table above was taken while other programs were tied to the CPU with the disk's interrupt. Once the nodes had cores
of their own ([cores.md](cores.md)) we tried again, switching between runs of 3 or 4 s on one cluster. A write and then
a sync wake four threads: the keeper, a thread of the kernel's twice, and the keeper again.

| The keeper | Idle EPYC: its sync, ms | Thousands a second | Busy Xeon: its sync | Thousands a second |
|---|---|---|---|---|
| Writes, then calls `fdatasync` | 0.60, 0.65, 0.54 | 171, 173, 192 | 0.31 to 0.37 | 237, 229, 238, 243 |
| **Writes with `RWF_DSYNC`** (kept, `de49579`) | 0.45, 0.39, 0.40 | 191, 196, 207 | 0.29 to 0.32 | 232, 239, 252, 257 |
| Blocks its thread in `pwritev2` | 0.42, 0.41, 0.39 | 184, 187, 196 | | |
| Has a thread of its own do that | 0.51, 0.56, 0.55 | 188, 178, 191 | | |

So one request is quicker after all, unless a program that never sleeps sits on that one CPU. A disk with a queue for
each CPU has no such CPU, and one that can force a single write needs no flush at all.

## Finding the end, step by step

The log reaches at least to `base`. Beyond it only sectors count whose stamp is the adopted epoch. Adopting an epoch
sets `base` to the point of divergence in the same write, so the cut is atomic and nothing has to be erased.

1. Read the sectors from `base` on, and take the furthest position that any of them says was synced.
2. From there, read on until a sector is invalid, and keep the whole groups. That was the last write, which may be torn.

A bad sector before the position of step 1 is damage. It does not end the log: it is fetched from a peer when it is
read. Damage within the last write, in the second before `base` passes it, cannot be told from a torn write. It shortens
the log as an old copy of the disk would, which the [protocol](../docs/internals/log-protocol.md) allows for.

Since a cut erases nothing, a disk that loses the next write leaves a sector with a good checksum and the old log. So a
sector whose stamp is older than a cut holds nothing beyond that cut, and is damage there. For a file of version 1 the
starts of the epochs stand in for the cuts.

## When no peer can mend a sector

A read that meets a bad sector has it fetched from a peer and written again. If no peer has it any more, a majority has
checkpointed it, and the keeper skips it as above, though never to a checkpoint that no keeper's log has reached. The
bytes were never committed if a majority of admitted keepers say that their logs never got that far, or if any majority
say so and all the others are damaged there too. Then the keeper cuts its log back to what it knows to be durable, and becomes incomplete. In every other
case it waits, and says for whom.
