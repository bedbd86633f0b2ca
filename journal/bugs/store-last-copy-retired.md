# A replacement retired the keeper that had a shard's last good copy

An independent test of the log and of failovers found it (log-2). One of the operator's tools then showed the same loss through `abort` (orders-1).

## How it showed

A shard lay on keeper C and stores X and Y. Y had fallen behind the freed log, C's machine went down, and X lost its disk. The
operator replaced C. After 60 s C was retired, although none of its shards had been copied. When it came back with its disk whole,
it got no more log, so nobody could copy from it, and the database could not be opened again.

## Cause

`Balancer::steer_replacement` let a keeper go as soon as it counted as lost, and an aborted newcomer after 2 s of silence. Neither
rule asked whether the shards had other copies.

## Fix

One rule, `Balancer::may_leave_log`, serves both. A node leaves the log if it holds no shard. A lost one may also leave if each of its
shards has a majority of holders without it, which answer, are sound, and have checkpointed all that it may have vouched for. For a
node that this primary has never heard, that is the end of the log at the takeover.

Asking only for sound copies was the first idea, and is not enough. Y may have applied the log in memory while C and X let it be
freed. Y is then sound, and useless after its next restart.

Waiting always until every shard has moved would be simpler. But the log would then have two working keepers for the hours that a
copy of 1.5 TB takes.

## A keeper that dies while it is replaced (known-3)

This is no loss by itself. The newcomer votes after 60 s if the shards are safe, and until then the log has the two working keepers
that it would have without the order. Retiring the keeper sooner would make a mere restart cost each of its shards a copy.

## Tests

`Spreading.ALostKeeperIsNotReplacedWhileItHasTheLastGoodCopyOfAShard`, `Spreading.ALearnerThatRestartsIsNotSentAwayWithItsShards` and
`Planning.AStoreIsDispensableOnlyBesideAMajorityOfSoundAndCurrentCopies`.

## Cost

Beside a second fault of the same shard, the replacement of a dead keeper waits until that shard has been copied. Aborting an order whose
newcomer has died takes until its shards have moved back, or 60 s, where it took 2 s.
