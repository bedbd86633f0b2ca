# Reading the past without cliffs

**In short.** A reader remembers two things about its snapshot: which keys the history behind each split does not touch,
and the leaves that it has already rewound. Writers do nothing for either. A grouping spills partial groups, and combines
them while it writes.

## Problem

Old versions come from undoing the log ([versions-from-the-log.md](versions-from-the-log.md)). The yardstick's random keys
hid two cliffs, and a third was in GROUP BY.

1. A leaf made by a split inherits the history of the leaf that it came from. With ascending keys every leaf comes from
   the one before, so each new leaf walked the history of all the others. A scan beside 100,000 such inserts a second
   never reached the end of its table.
2. The cache of rewound rows began only for a leaf with 256 *records* of history. A bulk UPDATE writes one record with
   hundreds of edits, so after 150 of them each lookup through an index still walked 150 large records. Past 16 MiB the
   cache also stopped learning.
3. Rows whose group did not fit the hash table were sorted one by one, so the files grew with the rows.

## Options for the first

The first three were rejected on paper, each for a common workload that defeats it.

| Option | Trouble |
|---|---|
| Stop once every present row has been undone, if the tree has had no erasure | One DELETE anywhere in the table brings the cliff back |
| At a split, walk the leaf's records and let the new leaf skip those that are not its own | Costs the writer, under latches, and fails for a leaf that fills more slowly than the log leaves memory |
| Keep the position of the last erasure in each page | A new page format, and an index on the time of the last change has erasures in every leaf |
| **The reader remembers a gap for each split** | Chosen: `btree/access/edit_gaps.h` |

A walk sees every edit of the chains that it follows, whatever keys it wants. So it can note, at no further cost, the two
edited keys that lie around the place where the scan will go on. The next leaf skips any chain whose gap covers it.

**A wrong guess:** that a merged leaf's gap is simply what its two halves' gaps have in common. That is right, but with
keys that also leave again the lower half's gap ended below the boundary, and hid the upper half's. The scan was still
quadratic: 38 million reads for 29,000 changes, against fewer than 460,000 once each half counts only for its own keys.

A scan *against* the order of the inserts meets all the splits in its first walk. It keeps 512 of them, evenly spaced, and
fills in those between two when it gets there. So memory is bounded, and such a scan passes each record about four times.

## Options for the second

Counting edits instead of records mends the example. The class needed more: a leaf is now learned in both directions (a
descending order of lookups learned one row at a time), rows are packed, and what exceeds 8 MiB goes to a temporary file.

### Short scans and writes

That mended lookups by a whole key, and we wrongly took those for the whole class. A join through a secondary index, or
`max(id)` in a subquery, makes a short *scan* for each outer row, and each walked its leaves again. A transaction that
writes walked a leaf's history for each row, to see whether that row had changed.

Scans now read from the same cache, and fill it from the fifth dear scan of a tree on, so that an audit's few long scans
pay nothing. The edits of all the leaves of a scan count together, and leaves that had no rows at the snapshot are
remembered as one span. Writers remember the changed keys of a leaf, and how far in the log that knowledge reaches
(`txn/reads/changed_keys.h`). Remembering only the unchanged stretch around a key would have been smaller, but gains nothing
when every other row has changed.

These are single runs on a busy machine, with tables of 40,000 or 50,000 rows. Those marked "over" were cancelled. Earlier
queries of the same transaction had filled part of the cache.

| Query, and what has happened since its snapshot | New snapshot | Before | After |
|---|---|---|---|
| 5,000 scans of a secondary index; 300,000 ascending inserts | 36 ms | 6,784 ms | 362 ms |
| `max(id)` 1,000 times; the same | 2 ms | over 10,000 ms | 898 ms |
| 10,000 short ranges; all rows deleted | 28 ms | 6,031 ms | 21 ms |
| UPDATE of 5,000 rows; 60 updates of the rows between them | 14 ms | 2,603 ms | 146 ms |
| INSERT of 5,000 rows; 200,000 keys through a queue | 14 ms | over 10,000 ms | 32 ms |

What remained was one walk over the edits that a leaf has had since the snapshot. A small table with a long history was
therefore still a hundred times slower to scan than with a new snapshot. [Images of hot leaves](audit-in-one-snapshot.md#hot-leaves) now bound that walk.

## Options for the third

| Option | Trouble |
|---|---|
| Partition the raw rows by hash, as PostgreSQL does | Not built. The files still grow with the rows |
| Spill the whole table whenever it is full | Built first. With a tenth more groups than fit, every row went through the files, and the query below had not ended after 40 s |
| **Keep the first table, and spill a second** | Chosen. Runs are merged and combined while they are written, so the files grow with the groups |

The inputs of a DISTINCT aggregate are records of the same runs, so those no longer fail for lack of memory.

## Measured

`bench/reading_the_past`, single runs on a machine that was busy with other work.

| Case | Before | After |
|---|---|---|
| `count(*)` of 8 million rows, alone | 0.31 s | 0.33 s |
| The same beside ascending inserts | not ended after 40 s | 0.82 s |
| 50,000 rows after 150 updates, by key | 1.05 s | 1.25 s |
| The same by index | 18 s | 1.5 s |
| 2 million rows after 8 updates, by key | | 3.9 s |
| The same by index, through the file | | 17 s |
| 50 million rows in 187,500 groups | 40 s | 13 s |
| Its files | 5,524 MiB | none |
| 8 million rows in 2 million groups | 5.7 s | 16 s |
| Its files | 578 MiB | 534 MiB |
| 20 million rows in 2 million groups: files | 2,246 MiB | 537 MiB |

The price shows in the last rows. When no group comes twice before the table is spilled, aggregating first gains nothing,
and takes nearly three times as long as sorting did. The files no longer grow with the rows, which matters more.

On a quiet machine, with `7362888`, the scan took 0.30 s alone and 0.45 s beside 98,000 inserts a second, which is within the target
of twice. Backward it took 0.31 s and 0.32 s. With all cores busy the same code took 0.29 s and 0.87 s.
