# A planner that goes by cost

## The problem

The planner ranked indexes by how many columns a statement fixed, and knew no row counts. So the older of two indexes won, a
claim of ten jobs began at all the waiting ones, and a view with GROUP BY was computed whole for one account. Everyday
statements took 70 to 700 times as long as equivalent ones.

Counts alone would not have mended that. Literals become parameters before planning, and all sessions share the plan, so
`state = 'new'` and `state = 'done'` are one statement.

## The options

Only the last was built. The others were rejected by argument, not by measurement.

| Option | Against it |
|---|---|
| Stored histograms, made by ANALYZE | They are stale where a ledger looks, at the newest rows and in queues. They need a stored format, and still give one plan for all values |
| Planning each run anew | It costs a parse and a plan for each run |
| Choosing the index inside the scan | That does not help the order of a join |
| Variants of a plan, each with the counts that it assumed | Each run of a statement with a choice repeats a few probes |

A probe descends to both ends of a range and counts the children between them. It reads a leaf only for a narrow range. What no index
answers comes from a sample of 256 rows in 64 leaves. The first plan of a statement only guesses, and notes whether it had to. One by key never
has to, so it has no variants. A partial index whose predicate depends on a parameter is one more assumption.

Queries are bound first and planned afterwards. Pushing a condition into a view, looking rows up in a grouped subquery and a semi join
are then the same thing, a request to a bound query. Merging subqueries into their readers would have covered only the simple ones.

The costs in `src/sql/planner/cost.h` are rough readings of the benchmark below, and were not fitted.

## Measured

`bench/everyday_queries/run` with 2 million payments and as many entries, all in the cache of both systems. Spillway had four
workers. PostgreSQL 15 had `random_page_cost` 1.1, `work_mem` 32 MB, no JIT and its default two parallel workers. Each time is the
best of at most seven runs. **The machine was overloaded, with 45 to 160 runnable threads on 20 cores**, so times under 2 ms are mostly noise: three
queries that showed ratios of 4 to 6 had 1.3, 1.3 and 0.2 as means of 500 runs.

Each line has the same 130 written queries and 200 generated ones. Each new seed was run only after the changes before it.
No answer differed.

| State | Seed | Over 3 times slower, plus 0.2 ms | Geometric mean of the ratios | Worst ratio |
|---|---|---|---|---|
| Costs, join order, pushdown, semi joins | 0 | 32 | 1.15 | 19,689 |
| With most of the next table | 0 | 23 | 1.09 | 5,408 |
| With all of it, and the first two lessons below | 1 | 14 | 0.87 | 577 |
| Two values for one column are compared first | 2 | 27 | 0.98 | 645 |
| With the last two lessons | 3 | 13 | 0.79 | 11 |

What each change did to the query that asked for it, in ms, between the first line and the last. Parallel scans came in between
too.

| Change | Before | After | PostgreSQL |
|---|---|---|---|
| Windows take an index's order, and read a partition only as far as they look | 2,028.1 | 0.1 | 0.1 |
| What all parts of an OR say is tested alone | 2,818.1 | 0.1 | 0.5 |
| `row_number() <= n` is a LIMIT | 953.0 | 0.3 | 0.4 |
| HAVING on a key is tested before grouping | 291.5 | 0.1 | 0.1 |
| `max` of a view or a join is its first row | 379.6 | 0.4 | 0.4 |
| WITH is inlined under UPDATE | 287.2 | 0.2 | 0.5 |
| `ctid IN` looks keys up | 192.2 | 0.6 | 1.2 |
| Subqueries among the outputs run after the sort | 2,929.9 | 13.8 | 15.4 |
| An unknown bound passes 5%, not a third | 149.0 | 2.2 | 1.2 |
| Index-only scans | 13.3 | 1.5 | 2.4 |
| Neighbouring rows are read by a cursor | 13.2 | 5.8 | 3.6 |
| A correlated subquery without an index hashes once | 40.3 | 3.7 | 2.6 |

## Wrong guesses

- **That matching rows are spread evenly.** For one day's payments `ORDER BY id LIMIT 60`, a scan in key order looked cheap and took 49 ms, against 2.
  The sample now shows which columns rise with the key, and how far the scan must go.
- **That a semi join can drop its duplicates first.** Under `LIMIT 1` that took 5 ms against 0.2. It now does so in batches of an ordered input.
- **That a few lookups before hashing are a cheap hedge.** Eleven of them met the merchant with a seventh of all payments, and took 144 ms
  against 3. They remain for unique keys and under a LIMIT.
- **That a row found by its key is there.** Joined last, it turned out to fail its filter after 240 ms. It now comes first.

## What is still slower

[A later search](planner-cliffs.md) found more.

- An index's range is not intersected with another's.
- A join runs on one core. The largest took 2.5 times as long as PostgreSQL's on three.
- Choosing between a scan in order and a sort remains a bet where matches are rare and lie together.
