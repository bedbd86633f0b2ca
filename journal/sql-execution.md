# Plans and the executor

**In short.** Plans never change and are shared by all sessions, so a repeated statement costs a microsecond or two,
even as text. One version number of the schema tells when a plan is out of date. Joins and index lookups fetch their
pages in batches. [row-format.md](row-format.md) says how rows are stored.

## Problem

A payment is five statements, and the primary has some 25 us for all of it, sockets included. Parsing and planning one
small statement takes 22 us. So SQL had to cost next to nothing when repeated, stay right while the schema changes under
it, and still be small.

Times are the CPU of one core in `build/sql_bench`, engine included, with the pages in the cache, on a shared 32-core VM
with a load of 25 to 45. Options without figures were reasoned about and not built.

## The plan cache

| Option | |
|---|---|
| Plan each text | 24.1 us for a point read |
| A plan for each session, as in PostgreSQL | 5,000 copies of the same five plans, none of them in a processor's cache when its turn comes |
| One shared map | A lock and a reference count that every core writes, for each query |
| **Immutable shared plans, and a small map in each session in front** | Chosen: 1.0 us prepared, 1.9 us as text |

A session keeps a plan only once it has been seen a second time, so sessions with ever-new statements pin nothing.
Sharing forced the split between an `Operator`, which never changes, and the `Rows` that it opens.

Text finds its plan through the [normalizer](sql-expressions.md#literals-as-parameters), which turns its literals into
parameters. At first only single statements did, and a payment sent as one text of five cost 142 us. The obstacle was
that nothing may run if a later statement has a syntax error. But a statement with a cached plan is known to parse, so
the text is cut at its semicolons and the parser sees it only if some piece is unknown.

| A payment | CPU |
|---|---|
| Prepared | 7.4 us |
| Five texts | 10.6 us |
| One text, parsed | 142 us |
| One text, from the cache | 15.8 us |

That change broke a protocol test: `SELECT 1 / 0` now sent its row description before its error, because the constants
had become parameters. It was the visible end of a difference that the comparison with PostgreSQL had already listed.
The parts that depend only on literals are now tried first, and on an error the original text is planned. The first
version of that crashed at once on an IN list, whose evaluation needs a cache that is set up only for a running
statement. Prefetching had the same fault, and would have crashed on the first key with an IN in it (`338b930`).

## Invalidating plans

| Option | Trouble |
|---|---|
| Read the catalog in each statement's snapshot | A lookup for each table, and an old snapshot would write without a new index |
| Track which plans depend on which table, and send messages | What PostgreSQL does; much code, to save replanning that costs 22 us |
| A lock over the whole schema | One CREATE INDEX stops every table |
| **One version number, checked after the tables are locked** | Chosen |

It is right because DDL publishes the new schema after its commit has a place in the log and before it unlocks. The
engine got a hook for that. Without it there is a moment in which a writer holds the lock and the old plan. An index
build must also read the latest rows rather than its snapshot's, which took a second engine call.

## Misses, one at a time or together

With 16 MiB of cache, a table of 400 MB and four memory nodes (three runs each):

| 10,000 rows | One at a time | In batches of up to 64 |
|---|---|---|
| Joined by primary key | 1,618 to 1,706 ms | 96 to 125 ms |
| Found through a secondary index | 1,213 to 1,593 ms | 44 to 103 ms |

The price is a second descent when the page is there anyway: a join in the cache went from 0.57 to 0.69 us a row. Writes
overlap their misses in another way ([other-workloads.md](other-workloads.md)).

A statement also prefetches its own independent lookups. Once the pool fetched [slices](what-crosses-the-wire.md) of
pages, that did harm unnoticed: the hint for "this wallet's payments" fetched a slice for the bare prefix, and the scan
then missed again and took the whole page. Dividing the pool's counters by the statements run showed 2.87 fetches and
16.3 KB each. With a hint that names the whole range it is 1.95 and 2.0 KB (`eea04a2`).
