# Partitions

## The problem

At 120,000 transactions a second the ledger fills its remote memory within a day, and the rate then falls to what storage can serve. Old rows
could leave only by DELETE, which took 17 to 32 s for 500,000. Dropping a tree was already quick, so a partition is a table with trees of its own.

## Decisions

None of the rejected options was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How is a statement planned? | Once, for the partitioned table. The chosen path, checks and index expressions are then repeated for each partition without binding anything anew | Expanding the table into a union, as PostgreSQL does. Plans are shared and literals become parameters, so all partitions would be planned in full each time. The price is that a partition must have its columns in the table's order |
| When are partitions pruned? | Each time a scan starts, by the code that makes an index's key ranges. Bounds are stored as keys, so lists came for a few lines | Separate steps for planning, start and each outer row |
| What is locked? | One lock, that of the table's own empty tree | A lock for each partition. A statement knows its partition only while it runs, and would then have to check its plan again in the middle. And DDL that takes the two locks would deadlock with payments in one order or the other. The price is that a long reader of one partition delays DDL on all |
| How does a pipeline prefetch? | Its hints name the table's trees, and are routed when the parameters are known. If the key is `now()` or a sequence, they go to the partition of the plan's last row | A hint for each partition, which would fetch from all |
| What does an older snapshot see after DETACH? | `40001`. The table's empty tree is truncated, so the rule for TRUNCATE applies | The table without those rows, as in PostgreSQL. An audit would add up to a sum that never was |

HASH was left out, since a dump restores only if we hash exactly as PostgreSQL does.

## What comparing with PostgreSQL found

Generated statements (`test/differential/test_partitions.py`) found that an upsert lacked its partitions' locks, and that a renamed column kept its
name in the partitions. They also found PostgreSQL 15.18 losing rows: with a key `(a, b)` and a partition from `(0, MAXVALUE)`, the condition
`a = 2 AND b >= 7.5` gave none of two matching rows. So the test turns its pruning off.

## What load and faults found

A plan for 400 partitions is large. After each DDL, 512 clients made their own at once, and ran the primary out of memory. Now one plans and the
others wait for it. And the chaos workload `retention` got `57014` that nobody had asked for: the failure of one helper of a parallel scan was
reported as the cancelling of the others.

## What 400 partitions cost

A profile showed no further fetches, but misses of the processor's cache: on each partition's writer, bounds, tree and root. The table's own writer now checks and encodes
the row if all partitions are alike, and the search of the bounds has no branches. The gain was too small for a busy machine to show. The median of the pairs of runs was 87% before
(four pairs, 82% to 91%) and 86% afterwards (eight pairs, 54% to 110%).

The largest item was then finding the tree. A connection kept 64 of them, so nearly every payment missed in a cold table, took the catalog's latch, and wrote a count of
references that all workers share. Now each worker has a cache with counts of its own, and a connection keeps eight trees.

| Share of a plain transaction's CPU time | Plain | 400 partitions, before | Now |
|---|---|---|---|
| Finding the tree | 0.0% | 2.6% | 0.9% |
| Searching inner nodes and leaves, with 400 cold roots | 2.1% | 3.4% | not changed |
| Routing, and the partition's writer and scan | 0.3% | 2.5% | not changed |

These are single profiles, and the last was taken on a crowded machine. On 32 quiet cores at scale 1024, four pairs of runs then gave 89.7%, 92.6%, 96.8% and 101.8% of the plain rate,
which was 202,000 to 247,000 a second. We have no such runs from before the change, so much of the step from 86% may be the quieter machine and the larger scale.
At scale 4096 the 400 roots take two fifths of the local cache.

A wrong guess was that partitioned statements suffer for not running as flat lists. `Insertion::run` takes 0.13% where the list took 0.12%.

## What payments feel when a partition comes or goes

Foreign keys, a second index, a default partition and the order of a payment's statements made no clear difference. Planning anew for 400 partitions takes 1.5 to 4 ms.
But queries of 60 to 90 ms did. They outlast a closure of 40 ms, and a ban took 100 ms, so the closures failed back to back until they doubled.
A session whose transaction is older than a closure now sits out the next attempt, if that begins within 100 ms (TL9).

| Beside four such sessions and 5,000 payments a second | Before | Now |
|---|---|---|
| The statement, ms | 401 to 729 | 54 to 86 |
| The longest payment, ms | 68 to 276 | 7 to 14 |

Those runs shared crowded cores, where one payment took 87 ms even without such queries. On six cores of their own, none took over 6 ms during 40 statements of all these kinds.
Simply banning sooner was not built. On a busy machine a payment can take 40 ms too, and would then be kept out for 2 s.

## The ageing ledger at full rate

`bench/ageing` ran once with its defaults, on 32 virtual cores. It dropped 10.0 times its remote memory, and the books balanced after 81.6 million payments.

| Days, of 10 s | 0 to 39 | 40 to 59 | 60 to 84 |
|---|---|---|---|
| A day's rate, in thousands | 66 to 227 | 118 to 121 | 119 to 121 |
| A day's p99, from when a transaction was due | 0.45 to 20.6 s | 5 to 209 ms | 3 to 12 ms |
| The most on the disks, MiB | 4,185 | 3,996 | 3,580 |
| The most in the memory nodes, MiB | 991 | 991 | 892 |
| The most in the primary, MiB | 356 | 359 | 361 |

The host withheld 1,624 s of processor time during that run, but we did not record when. So the benchmark now says for each day where transactions waited, and what was withheld.
A second run of 42 days, on a fresh machine of the same size, began in the same way:

| Days | 0 to 2 | 3 to 5 | 6 to 14 | 15 to 41 |
|---|---|---|---|---|
| Cores that the host withheld | 7.7 to 8.2 | 6.1, 3.4, 0.4 | 0.1 to 1.2 | 0 to 0.3 |
| A day's rate, in thousands | 79 to 84 | 107, 161, 209 | 117 to 120 | 119 to 121 |
| A day's p99, from when a transaction was due | 3.3 to 9.5 s | 7.3 to 11.7 s | 5 to 33 ms | 3 to 5 ms |
| The longest transaction, from when it was sent, ms | 108 | 55 | 42 | 33 |
| Transactions that waited for the log, on average | 236 | 194 to 243 | 100 to 146 | 81 to 105 |
| For pages | 158 to 179 | 155 to 174 | 33 to 58 | 24 to 30 |

The rate follows the host. Our suspects were all innocent: no commit was throttled, storage served about one page a second, two transactions at most waited for locks on average, and the worst days
came before the first export or drop. No transaction was slow either. But 512 connections carry 120,000 a second only while each takes under 4.3 ms, and the rest queued in pgbench.
From day 10 on, the largest size in each five days was 3,514 to 3,561 MiB on the disks, 866 to 869 in the memory nodes and 337 to 341 in the primary.

A smaller run on a shared disk fell 3.7 s behind in the same manner, when the log's syncs took up to 18 ms for a few seconds while the stores wrote next to nothing.

`status` said Healthy in all three runs, which [has been changed](capacity-outlook.md#a-queue-that-the-primary-cannot-see). Both hosts were short of cores just at the start.
The primary spins on 15 cores at this load. Not spinning while time is withheld might help, and was not tried, since we cannot make a host do that.

### On a quiet host

The whole of `bench/ageing` ran once more, on `18d3c896` and a machine of the same kind. This time the host withheld nothing, and the ledger never fell behind.
It dropped 10.1 times its remote memory, and the books balanced after 81,628,972 payments.

| Over 85 days of 10 s, at 120,000 a second | |
|---|---|
| The worst day's rate | 118,434 |
| A day's p99 | 2 to 4 ms, but for three days with 6, 8 and 69 ms |
| The longest payment | 114 ms |
| The longest PARTITION OF, DETACH or DROP | 73 ms |
| The disks | 3,473 to 3,558 MiB |
| The memory nodes | 847 to 854 MiB |
| The storage nodes | 657 to 689 MiB |
| The primary | 325 MiB in the first ten days, 341 from day 40, and 344 from day 70 |

A fresh virtual machine of this kind is slow until its memory has been touched once, which probably explains the starts of the earlier runs.
