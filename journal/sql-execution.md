# Rows, plans and the executor

## Problem

A payment is five statements, and the primary has some 25 us for all of it, sockets included. Parsing and planning
one small statement takes 22 us. So SQL had to cost next to nothing when repeated, stay right while the schema
changes under it, and still be small.

Times are the CPU of one core in `build/sql_bench`, engine included, with the pages in the cache, on a shared
32-core VM with a load of 25 to 45. Options without figures were reasoned about and not built.

## The plan cache

| Option | |
|---|---|
| Plan each text | 24.1 us for a point read |
| A plan for each session, as in PostgreSQL | 5,000 copies of the same five plans, none of them in a processor's cache when its turn comes |
| One shared map | A lock and a reference count that every core writes, for each query |
| **Immutable shared plans, and a small map in each session in front** | Chosen: 1.0 us prepared, 1.9 us as text |

A session keeps a plan only once it has been seen a second time, so sessions with ever-new statements pin nothing.
Sharing forced the split between an `Operator`, which never changes, and the `Rows` that it opens.

Text finds its plan through the normaliser (sql-expressions.md). At first only single statements did, and a
payment sent as one text of five cost 142 us. The obstacle was that nothing may run if a later statement has a
syntax error. But a statement with a cached plan is known to parse, so the text is cut at its semicolons and the
parser sees it only if some piece is unknown.

| A payment | CPU |
|---|---|
| Prepared | 7.4 us |
| Five texts | 10.6 us |
| One text, parsed | 142 us |
| One text, from the cache | 15.8 us |

That change broke a protocol test: `SELECT 1 / 0` now sent its row description before its error, because the
constants had become parameters. It was the visible end of a difference that the comparison with PostgreSQL had
already listed. The parts that depend only on literals are now tried first, and on an error the original text is
planned. Writing this crashed at once on an IN list, which needs a cache that the bare context lacked. Prefetching
had the same fault, waiting for a key with an IN in it.

## Invalidating plans

| Option | Trouble |
|---|---|
| Read the catalog in each statement's snapshot | A lookup for each table, and an old snapshot would write without a new index |
| Track which plans depend on which table, and send messages | What PostgreSQL does; much code, to save replanning that costs 22 us |
| A lock over the whole schema | One CREATE INDEX stops every table |
| **One version number, checked after the tables are locked** | Chosen |

It is right because DDL publishes the new schema after its commit has a place in the log and before it unlocks.
The engine got a hook for that. Without it there is a moment in which a writer holds the lock and the old plan.
An index build must also read the latest rows rather than its snapshot's, which took a second engine call.

## The row format

The aim was that changing a balance logs a few bytes. The first plan was fixed-width columns first, at fixed
offsets, behind a bitmap of NULLs. But the engine finds the patch by comparing values, so all that matters is that
no other byte moves, and that holds in declared order too. Declared order with no header has a further gain: a row
may simply end early, which makes ADD COLUMN instant without versions of the layout. Its price is that reaching a
column means stepping over those before it. Scans are fast enough for that not to matter yet:

| Over 400,000 rows | Rows a second |
|---|---|
| count | 37 million |
| Two sums, one of a product | 19 million |
| The first ten in an order | 16 million |
| GROUP BY into 10,000 groups | 12 million |
| GROUP BY into 400,000 groups, spilling | 1.9 million |
| A whole sort, spilling | 2.1 million |

Integers in keys hold only their significant bytes. That makes keys short, and lets an int column be searched with
a bigint without a special case. One ordered encoding serves indexes, sorts, groups and hash joins. A grouping that
overflows hands its remaining rows to the sorter, so there is a single way to spill.

## Misses, one at a time or together

With 16 MiB of cache, a table of 400 MB and four memory nodes (three runs each):

| 10,000 rows | One at a time | In batches of up to 64 |
|---|---|---|
| Joined by primary key | 1,618 to 1,706 ms | 96 to 125 ms |
| Found through a secondary index | 1,213 to 1,593 ms | 44 to 103 ms |

The price is a second descent when the page is there anyway: a join in the cache went from 0.57 to 0.69 us a row.
Writes overlap their misses in another way ([other-workloads.md](other-workloads.md)).

A statement also prefetches its own independent lookups. Once the pool fetched slices of pages, that did harm
unnoticed: the hint for "this wallet's payments" fetched a slice for the bare prefix, and the scan then missed again and
took the whole page. Dividing the pool's counters by the statements run showed 2.87 fetches and 16.3 KB each. With a
hint that names the whole range it is 1.95 and 2.0 KB.

## A lost update

Rows are stored by primary key, so under READ COMMITTED a row that got a new key while we waited for it looks
deleted, and the waiting UPDATE skipped it silently. PostgreSQL follows the row. We found this by reasoning, and a
test now shows the case. Forwarding addresses would have to be stored and cleaned up; a map in memory is wrong
after a rollback. So a table remembers whether any of its keys has ever moved, and if so a vanished row is a
serialization failure, as it is in PostgreSQL when a row moves to another partition.
