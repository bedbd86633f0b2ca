# How does the busiest merchant take more than a payment for each round trip?

**An update that only adds is answered at once, under a lock that other adders share, and is applied within the commit. A session must ask for it.**

## The problem

A client that sends one statement at a time holds the merchant's row from its UPDATE until its COMMIT arrives. [Early answers](hot-rows-over-round-trips.md) took the log out of that time, and
[hurrying](short-statements.md) the worker's queue. The round trip itself remained. With 0.5 ms before the COMMIT and 30% of the payments to one merchant, a whole ledger ran at about 3,000 a second.

## Options

Only the last was built.

| Option | Trouble |
|---|---|
| A record of redo that adds | Every reader, undo, memory node and store would have to know the row's format, and `numeric` changes its length. The wait is for the client, not for the latch |
| No lock until the commit | A DELETE could come in between, and a COMMIT would fail for an UPDATE that had succeeded |
| A shared mode in the engine's row locks | Every lock would pay for it. FOR SHARE already lies beside the engine for that reason |
| **A further mode beside FOR SHARE, and the update runs again in the commit** | Chosen. The engine is unchanged, and the change feed, constraints and indexes see an ordinary update. It costs two passes over the row |

## What the first design lacked

We found each of these by reasoning about it before building. `sql/executor/additions_test.cc` has a story for each but the last.

- **A reader of its own addition** needs the exclusive lock. Two of those would deadlock, each waiting for the other's share, where today they take turns. So a transaction gives way before it waits, and keeps only the row's key.
- **A busy row is never without adders,** so a settlement with FOR UPDATE would wait for ever. It leaves a claim, for which new adders wait.
- **A fixed bound on each amount** cannot rule out an overflow. With 100,000 sessions it would allow an `integer` to grow by 10,000 at most. So each addition reserves its share of half the range, before it reads the row.
- **A STABLE function** reads through its caller's view, which is older than anything that the function's own statements could settle. So a statement that calls a function settles all.
- **An addition that waits is in no write set.** A new replication slot, and a publication that changed meanwhile, would have taken the transaction for one that had not written.
- **The sharers of a row were one list.** An adder would have walked over hundreds of other adders to find a FOR SHARE. Each mode now has its own.

## Measured

These are runs of 2 s of `bench/workloads/run` with 256 clients, which send one statement at a time and wait 0.5 ms before the COMMIT. They ran in turn on one cluster at scale 2048, with four memory nodes and files in a tmpfs.
It had 12 cores of an EPYC VM whose other 20 were compiling, and was built without LTO and profile. The books balanced.

| Payments a second, and their p99 | Off | On |
|---|---|---|
| All merchants alike | 26,700; 31 ms | 20,100 and 22,300; 32 and 38 ms |
| 30% to one merchant | 3,200; 308 ms | 17,400 and 21,700; 38 and 30 ms |

So with the setting, the busy merchant leaves 87% and 97% of the rate. That is 65% and 81% of the rate without either.
Where no row is busy it costs about a fifth, since the wallet's update is an addition too. That is one reason why it is off by default.

## Under faults

A quarter of the simulated clusters with SQL now have clients that share additions and pay takings out (`test/simulation/cluster/shops.cc`). None of 1,456 seeds failed. A planted bug, which drops an addition while another shares its row, was found at seed 14.

A DELETE that was already waiting could get `40001` if its table got both its first adder and its first holder of a key. It waited for the key first, and could not give the row back after that. It now looks for adders before any wait.

## What stands in the way

- Each addition is locked, read and computed twice. Sharing only the rows for which somebody has had to wait would spare the wallet that, but the meaning of a lock would then depend on the load.
- The reply to an addition waits until the row's last change is durable. That holds up nobody else, so it is not [excused](hot-rows-over-round-trips.md).
- Statements in functions, and tables with partitions, do not share.
