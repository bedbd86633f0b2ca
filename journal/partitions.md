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
(four pairs, 82% to 91%) and 86% afterwards (eight pairs, 54% to 110%). So the aim of 90% is not shown. A connection also keeps only 64 trees at hand, and looking up the others was 1.2% of the profile.

## The ageing ledger at full rate

`bench/ageing` ran once with its defaults, on 32 virtual cores. It dropped 10.0 times its remote memory, and the books balanced after 81.6 million payments.

| Days, of 10 s | 0 to 39 | 40 to 59 | 60 to 84 |
|---|---|---|---|
| A day's rate, in thousands | 66 to 227 | 118 to 121 | 119 to 121 |
| A day's p99, from when a transaction was due | 0.45 to 20.6 s | 5 to 209 ms | 3 to 12 ms |
| The most on the disks, MiB | 4,185 | 3,996 | 3,580 |
| The most in the memory nodes, MiB | 991 | 991 | 892 |
| The most in the primary, MiB | 356 | 359 | 361 |

Why the first 400 s fell behind is not known. It is not age, since it ended while the ledger grew older. The host withheld 1,624 s of processor time during the run, but we did not record when.
`status` said Healthy throughout.
