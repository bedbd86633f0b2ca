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

Rows can now be compared with subqueries, and FOR UPDATE OF works beside a left join. WITH TIES and `SET (a, b) = (SELECT ...)` are still refused, and their two queries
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

## What is still slower

- A condition on an output of a LATERAL item without FROM uses no index: 139 ms against 0.2.
- Results of a LATERAL item are not remembered for arguments that repeat: 217 ms against 11.
- A generated query with two filters and `LIMIT 1` took 6.6 ms against 0.5. Another, with `sent AND NOT sent`, took 24 against 0.2, and now reads nothing.
- A hash table does not spill. So a FULL JOIN of two tables of a million rows goes through an index, and takes 7 s against 1.
- Tens of thousands of rows by a secondary index take 3 to 8 times as long when their pages are remote.
