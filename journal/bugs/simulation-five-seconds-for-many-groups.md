# The simulation gave work of many groups the five seconds that are promised for one

## How it showed

At 8dac77e, seeds 9005737 and 9023248 failed L2 with a commit that had no answer for 5 s, and seeds 1799175738 and 1799177628 with
a transaction that rewrites a table. Any change draws the seeds anew, so such seeds failed `make test` by chance.

## Cause

All four have a log of 512 KiB that bulk work keeps nearly full while the flushers are at work. Each group then waits some
tenths of a second for its turn, as P4 allows. A large commit is answered after its folds, and a rewrite after its rounds. Those
are dozens of groups, and every one of them was written.

We looked for a fix in the system first. Answering a large commit before its folds would let overlays pile up without a bound,
and would fail the client's next serializable transaction. A fold that loses its batch to a moved row wastes a turn, but each row
moves only once, and without any such loss a dozen turns still take over 5 s. What remains is the speed of the flushers.

## Fix

The check was wrong, and is replaced (`test/simulation/cluster/throttling.h`). Everything keeps its 5 s while the flushers stall,
or while the log delays nobody. Reads (with one exception, below), and commits that have no place or no fold to wait for, keep them always. For a schema
change, a commit beside a fold, and a request that locks rows, the 5 s stand still while the log holds a group back (`log_throttling`), up to
the 60 s of L1. The outage now lasts until such work has its answer, so work that the outage itself holds up is still found.

Requests that lock rows were added after 1,500 seeds that all had the smallest log, SQL clients and an outage. In one, a payment
queued behind a slowed large commit. In another, `FOR UPDATE` of 200 rows moved row after row out of an overlay.

At first the 5 s began anew with each delay, however short. That excused too much. With a planted bug that made some delayed groups
oversleep by 7 s, the original check failed 63 of 80 seeds, that one 53, and the present one 63.

One more such seed had a reader wait 6 s for a table whose index an open transaction had dropped, while the log slowed that
transaction's UPDATE. That wait is PostgreSQL's too. So a reader of that table counts as queueing, while such a transaction is open.

## Tests

`cluster_simulation`. It still finds the planted bugs `check-never-ends.patch` and `fold-keeps-the-locks.patch`.

## Cost

The check cannot tell work that is passed over from work that is slowed, while the log holds groups back. So on the code of 8dac77e
it passes seeds 9002130 and 9017370, which showed the starving DROP. That bug has tests of its own.
