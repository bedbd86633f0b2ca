# The cliffs that other people's queries found

## The problem

[The planner](cost-based-planner.md) had been tuned on its own 330 queries. So about 200 more were written as ORMs, admin pages and
auditors send them, three quarters of them before looking at the planner's code. They run on skewed rows, jsonb, partitions and views on
views (`bench/everyday_queries/applications.sql`). More than twenty took over 100 times as long as in PostgreSQL, and eight were refused or
ran out of memory. No answer differed.

## Measured

3.7 million rows, about 1 GB in PostgreSQL 15, which had all of it cached and two parallel workers. Spillway had four workers and
160 MiB of local cache, with the rest on two memory nodes. Each time is the best of at most seven runs, so a short query finds
its pages cached. The first line ran on overloaded cores, and so did most figures under "Before" below. The others had 12 cores to themselves.

| State | Queries, and seed | Over 3 times slower, plus 0.2 ms | Geometric mean of the ratios |
|---|---|---|---|
| Before | 380, 4 | 47 | 1.31 |
| Half of the next table | 528, 4 | 57 | 1.24 |
| All but its last two lines | 526, 5 | 34 | 0.90 |
| All | 526, 6 | 21 | 0.88 |

What each change did to the query that asked for it, in ms:

| Change | Before | After | PostgreSQL |
|---|---|---|---|
| A strict condition makes a left join of a FULL JOIN | 183.4 | 0.7 | 0.2 |
| A condition on a column of USING restricts both sides | 153.3 | 0.3 | 0.2 |
| `$1 IS NULL OR a = $1` is settled in a variant of the plan | 83.9 | 0.3 | 0.3 |
| NOT moves inward | 17.2 | 0.2 | 0.2 |
| The ranges of a list are merged under a LIMIT | 430.7 | 0.5 | 55.1 |
| An index serves `~ '^abc'` and `starts_with` | 122.2 | 0.3 | 0.2 |
| A long array in a parameter is sorted once | 1,566.2 | 15.9 | 12.2 |
| A list that contradicts an equality reads nothing | 58.4 | 0.3 | 0.1 |
| A correlated subquery turns from its index to a hash table | 2,776.0 | 16.7 | 9.8 |
| A plain LATERAL subquery is an inner join | 2,401.2 | 0.4 | 0.4 |
| EXISTS ignores DISTINCT | 2,163.5 | 0.6 | 0.3 |
| LEFT JOIN with IS NULL stops at the first match | 4.4 | 1.3 | 0.5 |
| Unused columns and left joins of a view are dropped | 1,585.3 | 977.2 | 267.5 |
| A large hash table is prefetched | 1,243.7 | 335.5 | 293.5 |
| Old variants are evicted; a full budget had kept all new ones out | 2.4 | 1.3 | 0.8 |

Rows can now be compared with subqueries, and FOR UPDATE OF works beside a left join. WITH TIES and `SET (a, b) = (SELECT ...)` were still refused, and their two queries
were taken out after the second line of the first table.

### Overlapping the misses of correlated subqueries

The outer query reads ahead, and fetches what the subquery's first lookup will need. For a secondary index it also reads the first entries, and fetches their rows.
Turning such subqueries into joins would not have covered those with a LIMIT, which are the commonest. These are medians in ms, from two starts of each
program, on 500,000 rows with 12 MiB of cache and overloaded cores.

| Query | Before | After |
|---|---|---|
| 3,000 subqueries by primary key | 84, 34 | 29, 21 |
| The latest row of each of 3,000 accounts | 482, 676 | 140, 87 |
| A LATERAL sum for each of 2,000 accounts | 850, 1,116 | 223, 116 |
| A join of 1,000 accounts through a secondary index | 79, 86 | 56, 49 |

Entries are thus read twice. A cached join of 20 accounts took at best 0.16 ms, against 0.13. A longer one stops doing so while nothing is missing.

### Queues

`bench/workloads/bank/queue.sql` on 100,000 jobs, twice for 10 s on overloaded cores. 512 workers took 19,400 jobs a second both times, and 64 took 13,600 and
10,600. None failed. The longest INSERT and DELETE together took 0.73 s.

## Wrong guesses

- **That storing hashes in the buckets would make a large join fast.** It changed nothing that could be measured. Two thirds of the time remained cache misses,
  which only batches overlap.
- **That every reader marks the slots that it uses.** The SELECT around a UNION did not, so a hash table that was newly put there kept no columns. The
  differential test found that wrong answer on one of eight seeds, before it was committed.

## A second search

Two more sets were written, and each was run once before anything was mended for it. Their author had read the planner's code.
`back_office.sql` adds writes, prepared statements and partitions. `operations.sql` was written after the first set's cliffs had been mended.

The rig is the same, but in a file system in memory, and the program was built without its profile. Both servers ran at once on six cores.
Each line is one run. No answer differed, but `width_bucket` was missing, which counts as slow.

| Queries | State | Over 3 times slower, plus 0.2 ms | Over 10 times | Geometric mean of the ratios |
|---|---|---|---|---|
| The 526 above | Before | 23 | 3 | 0.97 |
| The 526 above | With the next table, except its last line | 14 | 1 | 0.87 |
| The 526 above | After | 10 | 1 | 0.49 |
| 195 of `back_office.sql` | At first sight | 19 | 8 | 0.96 |
| 195 of `back_office.sql` | After | 1 | 0 | 0.49 |
| 95 of `operations.sql` | At first sight, on overloaded cores | 7 | 2 | 0.55 |
| 95 of `operations.sql` | After | 4 | 1 | 0.45 |

What each change did to the query that asked for it, in ms:

| Change | Before | After | PostgreSQL |
|---|---|---|---|
| A LATERAL item without FROM only names values | 211.9 | 0.1 | 0.1 |
| Correlated results are memoized | 312.2 | 11.4 | 14.0 |
| A plain LEFT JOIN LATERAL is a left join | 385.4 | 1.3 | 1.1 |
| One that has a single row and is not read is dropped | 55.2 | 4.2 | 8.3 |
| A FULL JOIN spills by hash partitions | over 5,000 | 1,287.0 | 993.4 |
| So do other joins of two large tables | 1,940.6 | 896.9 | 327.9 |
| A left join hashes a right side that is itself a join | 331.5 | 21.0 | 48.3 |
| Helpers read the results of subqueries | 335.7 | 86.5 | 115.9 |
| `rank() <= n` ends the reading | 480.4 | 0.2 | 0.2 |
| A UNION ALL sorts its small side, and merges | 224.9 | 0.2 | 0.2 |
| A UNION ALL drops the columns that nobody reads | 19.5 | 3.7 | 7.1 |
| `data ->> $1` finds an index on `data ->> 'key'` | 87.8 | 0.1 | 0.1 |
| `$1 IS NULL OR EXISTS` is a semi join | 902.4 | 0.1 | 74.6 |
| EXISTS among the outputs is planned for one row | 2,804.4 | 0.5 | 502.9 |
| A partial index gives the columns that its WHERE fixes | 1,291.9 | 85.1 | 74.3 |
| Many groups are formed in batches of an index | 933.2 | 235.3 | 283.5 |
| Neighbouring rows are read by a cursor, whatever their key | 35.1 | 10.3 | 7.4 |
| `@>` no longer copies its operand | 435.8 | 64.8 | 85.5 |
| NOT MATERIALIZED is honoured | 883.5 | 0.1 | 0.3 |
| A connection's plans are still cached after the first megabyte | 1.9 | 0.1 | 0.5 |

One wrong answer was found, by reading the code. ROLLUP over a merged view kept a column that it should have left out, if another had the same definition.
Views are no longer merged into such queries.

### Choices

- **A join that spills is an operator of its own.** A `HashLookup` keeps the order of the outer rows, which a LIMIT needs, and can fall back to an index. Partitioning gives up
  both. So it is chosen only for a side of over 700,000 rows, or for a left join whose left side is the smaller. A wrong estimate costs time, except where a `HashLookup` has no index.
- **Memoizing is not chosen by cost.** Nobody knows how often arguments repeat, so every correlated query tries, and gives up once 4,096 misses have brought few hits.
- **The plan cache's guard stays stricter for readers.** With the same allowance as for writers, a greedy reader left more than 8 MiB behind. So a user who can only read
  gets about 4 MiB of plans cached.

### Wrong guesses

- **That short queries with ratios of 3 to 5 were noise.** Alone they took a tenth of the time. Cached plans stay charged to the connection that made them, so after a megabyte
  it counted as greedy, and every later statement was planned anew in each run. Mending that took the mean from 0.87 to 0.49.
- **That `count(DISTINCT a)` should be two groupings, which helpers can share.** On overloaded cores it took 262 ms against 316 with four helpers at work, and one that spilled once took over 5 s.
  It was taken out again.
- **That sharing hash tables among helpers would show here.** A join of a million rows with 20,000 took 153 ms against 156, on six cores that PostgreSQL was using too. It has not been timed on idle ones.

## What is still slower

- A scan in order under `LIMIT 1` remains a bet. PostgreSQL wins one where the matches happen to be the newest rows: 0.3 ms against 5.8. Trying that scan for a while, and then the other plan, would mend it.
- Tens of thousands of rows by a secondary index take 3 to 7 times as long when their pages are remote, and thousands of cached ones up to 5.5 times.
- The misses of a scalar subquery in the WHERE of an UPDATE or DELETE do not overlap. That is the likely reason why one took 1,102 ms against 27. With its pages cached it took 23.
- `count(DISTINCT)` of a million texts spills by sorting, on one core: 1,231 ms against 215.
- A `regclass` looks its name up for each row: 310 ms against 70.
