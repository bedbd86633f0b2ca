# DROP INDEX, TRUNCATE and DROP TABLE starved beside clients that update in batches

## How it showed

Beside four clients that each updated 4,000 rows again and again, the statement had no answer until they stopped. Seeds of the
simulation failed for the same reason.

## Cause

The statement got the table's lock just as the batch before it committed. So as not to hold payments up during that commit's
fold, it let the lock go, and with it its place and its bans of slow sessions. The next batch got in. Nothing counted the attempts.

## Fix

A strong request may step back, and keeps its place and its bans meanwhile (TL7 in `tree_locks.h`). Payments pass, and the
batches that it has met do not. Bans are of no use against ever new connections, so after three such interludes it keeps the lock.

## Tests

`Folding.ADropGetsItsTurnAmongLargeCommitsThatNeverPause`, `Locks.ARequestThatStepsBackLetsPaymentsInButNotTheBatchesThatItHasBanned`
and `test/schema_changes/test_drop_starves.py`.

## Cost

Sessions that were slow to leave the table wait during the fold too. If the statement meets a new large commit four times in a
row, payments on that table wait for the rest of the last fold.
