# Workloads other than the yardstick

**In short.** Some forty other workloads showed *cliffs*, sudden losses of speed, that the yardstick could not: misses
that did not overlap, whole pages where a slice would do, and long walks through a hot leaf's history. Most were
removed. Batches of many rows are still slower than in PostgreSQL.

## Problem

The yardstick's payment has two cold keys, both in its parameters, no secondary index, and READ COMMITTED. Everything
had been tuned on it. `bench/workloads/run` has some forty others, on four sets of tables, each checking its own
answers. We looked first at what a transaction costs in misses, waits and bytes, since those show a cliff even on a busy
machine.

## Measured

Each figure is one run of 2 or 3 s, flat out, on 27 cores of a 32-core Xeon VM whose other five were busy. The rig was
smaller than the standard one, with the same ratio of data to cache unless it says otherwise. *Before* is `f54b167`.
*After* is a commit from `da97386` to `aa611d7`, and so also has the [pinned cores](cores.md) and the
[unevenly loaded leaves](loading.md), which came in between and raise any rate a little. Waits and bytes are the safer
evidence. Every audit that ran to its end balanced.

The yardstick's tables, `--scale 512`. Spillway has 512 clients and PostgreSQL, with all data in RAM, has 64. Batches
have an eighth of those.

| A second (p99, ms) | Spillway | PostgreSQL 15 | Ratio |
|---|---|---|---|
| `pay`: prepared, pipelined | 195,000 (5) | 43,900 (11) | 4.4 |
| `interactive`: prepared, five round trips | 96,200 (72) | 33,200 (6) | 2.9 |
| `unprepared`: text, five round trips | 96,400 (85) | 28,900 (5) | 3.3 |
| `extended`: parsed each time, pipelined | 192,000 (6) | 35,500 (6) | 5.4 |
| `one-message`: text, one round trip | 187,000 (6) | 41,800 (7) | 4.5 |
| `two-wallets`: text with UNION and CASE | 114,000 (11) | 32,900 (3) | 3.5 |
| `pipelined-batch`, of 50 | 6,160 (67) | 2,290 (47) | 2.7 |
| `multi-row-batch`, of 100 | 1,560 (142) | 1,910 (47) | **0.8** |

| Before, and after | A second | Waits for pages, each | Bytes moved each |
|---|---|---|---|
| `pipelined-batch` | 1,110; 6,160 | 254; 15 | 218,000; 112,000 |
| `multi-row-batch` | 518; 1,560 | 503; 68 | 367,000; 380,000 |
| `last-payments` | 326,000; 650,000 | 1; 1 | 16,100; 1,020 |
| `read` of a wide row (scale 1024, 128 clients) | 88,300; 125,000 | 2.35; 1.11 | 22,200; 15,800 |
| `touch` of a wide row (the same) | 63,700; 95,900 | 2.33; 1.13 | 22,300; 16,000 |
| Loading the wide rows (the same) | 22 s; 11 s | 1.75; 0.37 | 52,100; 39,600 |

On five crowded cores, at scale 2048, `bc6cc45` took the waits of `transfer` from 2.55 to 1.38, of `bulk-insert` from
14,000 to 1,560 and of `bulk-update` from 4,940 to 640. At scale 8192, a report over 88,000 payments, beside 5,000 new
ones a second, had not ended after 20 s. It now takes 1.2 s.

With 512 clients and 128 MiB of cache:

| A second | At `bc6cc45`, scale 512 | Just before `da97386`, scale 1024, so half the data |
|---|---|---|
| `checked-transfer`, READ COMMITTED with FOR UPDATE | 73,200 | 72,100 |
| `repeatable-read` | 21,100 | 69,500 |
| `serializable` | 19,000 | 43,700 |
| `queue` | did not end | 97,200 |

The commit was then made to fetch its leaves before it validates. At scale 1024 with 128 clients the first three do
48,300, 45,100 and 42,000; that was not measured again with 512.

The others, after. At scale 512 with 512 clients: `moving-hot-set` 300,000, `scattered-hot-set` 216,000, `fee-row`
110,000 (p99 100 ms), `pay-beside-audits` 189,000, `wallet-list` 82,000, `wallet-range` 29,900, and `reconnect` 7,600
with 64 clients. At scale 1024 with 128 clients: `transfer` 68,200, `one-statement` 65,000, `by-number` 266,000,
`upsert` 125,000, `settle` 71,900, `rewrite` 11,800, `tpcb-like` 48,600 and `simple-update` 80,200. Four clients of
`bulk-insert` add 32,000 rows a second.

## What the cliffs were

### Misses that followed one another

| Where | Now |
|---|---|
| Each index of a row, and each row of an INSERT, COPY, UPDATE or DELETE | Entries whose leaves are missing wait in a queue while those are fetched (`sql/executor/writes/entry_queue.h`) |
| The rows of an upsert | They are looked up ahead, as a join's are |
| A commit, spill or fold whose leaves had left the cache | `btree/access/prefetcher.h` fetches 64 leaves at a time |
| The pieces of a long value, and those of the next rows of a scan | The same |
| A pipeline beyond its 32nd statement, or one that parses each statement again | It is looked through as it goes on (`pgwire/queries/pipeline_prefetcher.h`) |
| Ranges, backward reads, and indexes that end in a time or a serial number had no hint | They have one |

For the first row there were three options. Only the last was built.

| Option | Trouble |
|---|---|
| More hints in the plan | A key from `gen_random_uuid()`, or an index entry of a row that is yet to be read, is not known then |
| Compute whole rows ahead | Defaults and errors happen out of order, even on data in the cache. It does nothing for UPDATE |
| **Queue the index entries whose leaves are missing** | An error can surface 64 entries late, so a failed statement may report a later row |

An entry is queued only when its leaf is missing, so statements on cached data behave exactly as before.

### Whole pages where a slice would do

A range that is read backward, such as a wallet's last 20 payments, fetched whole pages. And a leaf that a batch lost
before its commit counted as *missed again*, which is [the cache's sign of a hot page](replacement.md#choice): it came
back whole, was protected, and left less room for the next batch. Now neither that, nor a prefetched page that left
unused, is a sign of heat. Probation also grows while commits lose leaves, which took `pipelined-batch` from 250 misses
to 117, and from 3,420 a second to 6,160.

### The history of a hot leaf

Old versions come from the log ([versions-from-the-log.md](versions-from-the-log.md)), so going back to a snapshot costs
as many records as the leaf has had since. The yardstick never shows that. Four workloads did, all only with many
clients.

| Workload | What happened | Cure |
|---|---|---|
| REPEATABLE READ with a serial key | Each insert walked the last leaf's history, which is that of all other clients, to see whether its key had been erased | A tree remembers its last erasure |
| SERIALIZABLE | Each commit read all the log since its snapshot, and what came during its misses under the log's latch | The versions of the leaves, which the directory has even for evicted ones, usually settle it |
| A queue with SKIP LOCKED | It stopped: after 6 s of load, its last statements were still running 4 minutes later | See below |
| A report that joins the merchants | Each lookup takes longer the older the snapshot is, and so makes it older still | A reader remembers the stretches of leaves that it has rewound (`txn/reads/past_rows.h`) |

A profile found the queue's trouble. Every leaf of a queue is made by a split and ended by a merge. The walk forked at
each merge, and each fork then went back through all the splits: quadratic, and a slow reader's snapshot only gets
older. Forks now join again at the split that they came from. A statement that will lock rows also takes its snapshot at
the very end of the log, and so does not find hundreds of rows that are already gone.

A table of the last change by hash of the key, beside the row locks, would serve updates of hot leaves too. It was not
built: it costs every write of every workload a wider bucket or another cache miss.

### Redo

An update logged all bytes between its first and its last change, twice. With a 450-byte profile between `balance` and
`changed`, that is most of the row. It now writes one patch for each stretch, if the row keeps its size. This one was
found by reading.

### Statements

- `source = $1 OR target = $1`, `(a, b) IN (...)` and `IS NULL` scanned the whole table.
- UPDATE ... FROM, `unnest` of several arrays, WITH with writes, UNION and correlated subqueries were refused. They are
  how drivers send a batch, or a transfer in one round trip. Since every value of a statement lies in one frame, each
  took about a hundred lines. The random sessions of the differential test now use OR, correlation and writes with
  joins.
- Unprepared text missed the plan cache if a literal followed SELECT, stood in a CASE, came after an ORDER BY, or made
  the text longer than 8 KiB.

## Wrong guesses

- That scattered hot rows, one to a page, would need small frames for slices. They miss 1.5 times a transaction, against
  0.4 for a hot set of whole pages, but that is no worse than `uniform`, so there is no cliff. It was not built.
- That scans beside payments would hurt. Two audits at a time cost 4%, which is within the noise.
- That the number of waits would show how well misses overlap. Replies trickle in, so one batch of 64 fetches counts as
  about six waits. The tests use simulated time instead.
- That the protocol and SQL took 10 us of a payment, and were worth trimming. In a profile of the primary on the rig
  they are 12% of 41 us, the largest function has 1.2%, and what stands out in it are cache misses on the state of 512
  connections. Text costs no more than the same statements prepared. Nothing was changed.

## Left as it is

- A statement that wants one narrow column of a long row fetches all of it. Rewriting a long row logs both versions.
- When the batches under way touch more leaves than the cache has frames, each leaf is fetched three times: for its
  statement, to plan its commit, and to pin it. That is why `multi-row-batch` loses to PostgreSQL. Small frames for
  slices would cure it.
- Loads are slow if the tables have several indexes on random keys: 41 s for 1.2 million accounts with five more rows
  each.
- `pgbench --initialize` took 50 s for 12.5 million rows. One worker does all of it, and adding the primary key writes
  every row again. In a profile, a quarter of that worker's time went to searching the transaction's own rows for a key
  beyond them all, and to a row lock that a private tree never takes. Both are gone (`08b14d2`). On a crowded machine,
  3 million rows then took 17, 24 and 14 s, alternating with 19, 21 and 24 before, so the gain is within the noise.
- A correlated subquery, and the second table of a join with one outer row, wait for their misses in turn.
- Plain reads and updates of a hot leaf's rows under an old snapshot still walk its history once or twice.
- A client that sends one statement at a time holds the busiest merchant for a round trip. That sets the p99 of the
  interactive forms, flat out.
- Foreign keys, partial indexes, FOR SHARE, CREATE SEQUENCE and JSON are still refused. Foreign keys want shared row
  locks.
