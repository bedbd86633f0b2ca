# How is a GIN index built from ordinary trees?

**A row gets one entry for each of its terms: a hash of eight bytes, and then the row's key.** The hash only rules rows out, and each row that is left is tested again.

Seven of 18 applications declare a GIN index. It showed as valid and was never built, so finding one row of a million took over 100 ms.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How are the rows of a term stored? | One entry for each. So they are written blind, like those of any index, and snapshots, savepoints, serializable reads and repair need nothing new | Packed lists are smaller, but all writers of a common term would change one value. PostgreSQL needs a pending list for that |
| What is a term of a jsonb? | A scalar with the keys that lead to it, for both operator classes. `jsonb_ops` adds the outer keys, for `?` | Keys and values apart, as in PostgreSQL's `jsonb_ops`: a search then reads the list of a key that every row has |
| The value or its hash? | The hash. No value is too long, and a collision costs only a row's test | The value would need a second rule for long ones. Its order serves none of the operators |
| Several terms that are all needed | Their cursors skip to each other's rows, so the rarest sets the cost without any estimate. Beyond eight terms, the rarest are taken | A bitmap of rows needs small row numbers, and memory |
| Terms of which any will do | One pass for each. A row is given in the pass of its lowest term, which is computed from the row | A merge needs a cursor for each of perhaps thousands. A set of the rows seen grows without bound |
| No term, as in `@> '{}'` | The scan reads the table | An entry for every row would tax each write |
| How is an old, empty index told from a built one? | By a flag that changes only when the index gets a new tree. The check after the upgrade builds them last | Taking them for damaged would make the cluster Degraded, for good if an expression fails on some row. Such an index now stays unused, with a line in the log |
| Partitions | Each chooses its own path | One search for all fails where copies differ in their operator class, or where only some are built |

The parts of `btree_gin` and `pg_trgm` give no terms. An index that has only those is still just recorded. `@@`, and `<@` with the column on its left, use no index.

## Measured

`bench/gin_indexes`, on a million rows with five keys and two array elements each, and all in memory. It ran on 12 cores of an EPYC VM whose others were busy, with files in a tmpfs, and without a profile for the new code.
A search is the median of 21, and the others are single statements. PostgreSQL 15 had its default operator classes.

| ms | Spillway | PostgreSQL | Ratio |
|---|---|---|---|
| Building the index on doc | 7506.52 | 6999.71 | 1.07 |
| Building the index on tags | 1884.73 | 872.83 | 2.16 |
| `@>`, 1 row | 0.16 | 0.30 | 0.53 |
| `@>`, 100 rows | 0.38 | 1.93 | 0.20 |
| `@>`, 10,000 rows | 13.32 | 21.42 | 0.62 |
| `@>`, 100,000 rows | 69.16 | 83.84 | 0.82 |
| `@>`, a rare and a common term | 0.46 | 6.27 | 0.07 |
| `@>`, two common terms | 2.58 | 17.35 | 0.15 |
| `?`, 1,000 rows | 1.35 | 2.30 | 0.59 |
| `@>` of an array, 100 rows | 0.27 | 0.36 | 0.74 |
| `&&`, 300 rows | 0.63 | 0.52 | 1.21 |
| Inserting 50,000 rows | 1158.13 | 816.50 | 1.42 |

A row that is found costs 0.7 to 1.3 us, most of it for its lookup. The entries of new rows go to random leaves, so an index that is far larger than the cache makes a bulk load slow, as one on a UUID does. That was not measured.

A row comes up in one pass for each term that it shares with the operand of `&&`. At first it was read and hashed each time, so 300 rows of 1,000 elements took 2.9 s against 300 elements, and a scan 0.03 s.
The scan now remembers the keys of repeated rows with over 16 terms, up to 1 MiB. That made it 0.21 s (single runs on a busy machine).

## Tests

`test/differential/test_gin_indexes.py` generates documents, arrays, searches and changes, for four kinds of table, and compares them with a PostgreSQL that has no index. `inverted_scan_test.cc` has builds beside writers, old snapshots, serializable searches,
repair and the pinned hashes. `test/old_data/test_old_gin_indexes.py` opens what 0.4.0 has stored.

The generated test first took 20 s for each table. That was PostgreSQL's JIT, which `enable_seqscan = off` sets off where there is no index.
