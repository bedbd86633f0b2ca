# Workloads other than the yardstick

## Problem

The yardstick's payment has two cold keys, both in its parameters, no secondary index, and READ COMMITTED. Everything had
been tuned on it. `bench/workloads/run` has some forty others, on four sets of tables, each checking its own answers. We
looked first at what a transaction costs in misses, waits and bytes, since those show a cliff even on a busy machine.

## What the cliffs were

### Misses that followed one another

| Where | Now |
|---|---|
| Each index of a row, and each row of an INSERT, COPY, UPDATE or DELETE | `sql/executor/writes/entry_queue.h` |
| The rows of an upsert | They are looked up ahead, as a join's are |
| A commit, spill or fold whose leaves had left the cache | `btree/access/prefetcher.h` fetches 64 leaves at a time |
| The pieces of a long value, and those of the next rows of a scan | The same |
| A pipeline beyond its 32nd statement, or one that parses each statement again | `pgwire/queries/scout.h` |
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
before its commit counted as *missed again*: it came back whole, was protected, and left less room for the next batch.
Now neither that, nor a prefetched page that left unused, is a sign of heat. Probation grows while commits lose leaves.

### The history of a hot leaf

Old versions come from the log ([versions-from-the-log.md](versions-from-the-log.md)), so going back to a snapshot costs
as many records as the leaf has had since. The yardstick never shows that. Four workloads did, all only with many clients.

| Workload | What happened | Cure |
|---|---|---|
| REPEATABLE READ with a serial key | Each insert walked the last leaf's history, which is that of all other clients, to see whether its key had been erased | A tree remembers its last erasure |
| SERIALIZABLE | Each commit read all the log since its snapshot, and what came during its misses under the log's latch | The versions of the leaves, which the directory has even for evicted ones, usually settle it |
| A queue with SKIP LOCKED | It stopped: after 6 s of load, its last statements were still running 4 minutes later | See below |
| A report that joins the merchants | Each lookup takes longer the older the snapshot is, so its time grows exponentially | `txn/reads/past_rows.h` |

A profile found the queue's trouble. Every leaf of a queue is made by a split and ended by a merge. The walk forked at
each merge, and each fork then went back through all the splits: quadratic, and a slow reader's snapshot only gets older.
Forks now join again at the split that they came from. A statement that will lock rows also takes its snapshot at the very
end of the log, and so does not find hundreds of rows that are already gone.

A table of the last change by hash of the key, beside the row locks, would serve updates of hot leaves too. It was not
built: it costs every write of every workload a wider bucket or another cache miss.

### Redo

An update logged all bytes between its first and its last change, twice. With a 450-byte profile between `balance` and
`changed`, that is most of the row. It now writes one patch for each stretch, if the row keeps its size. This one was
found by reading.

### Statements

- `source = $1 OR target = $1`, `(a, b) IN (...)` and `IS NULL` scanned the whole table.
- UPDATE ... FROM, `unnest` of several arrays, WITH with writes, UNION and correlated subqueries were refused. They are how
  drivers send a batch, or a transfer in one round trip. Since every value of a statement lies in one frame, each took
  about a hundred lines. The random sessions of the differential test now use OR, correlation and writes with joins.
- Unprepared text missed the plan cache if a literal followed SELECT, stood in a CASE, came after an ORDER BY, or made
  the text longer than 8 KiB.

## Wrong guesses

- That scattered hot rows, one to a page, would need small frames for slices. They do miss as often as 1.5 times a
  transaction, but that is no worse than `uniform`, so there is no cliff. It was not built.
- That scans beside payments would hurt. They cost a few percent.
- That the number of waits would show how well misses overlap. Replies trickle in, so one batch of 64 fetches counts as
  about six waits. The tests use simulated time instead.
- That the protocol and SQL took 10 us of a payment, and were worth trimming. In a profile of the primary on the rig they
  are 12% of 41 us, the largest function has 1.2%, and what stands out in it are cache misses on the state of 512
  connections. Text costs no more than the same statements prepared. Nothing was changed.

## Left as it is

- A statement that wants one narrow column of a long row fetches all of it. Rewriting a long row logs both versions.
- A large transaction fetches a cold leaf up to three times: for its statement, to plan its commit, and to pin it.
- A correlated subquery, and the second table of a join with one outer row, wait for their misses in turn.
- Plain reads and updates of a hot leaf's rows under an old snapshot still walk its history once or twice.
- A client that sends one statement at a time holds the busiest merchant for a round trip. That sets the p99 of the
  interactive forms, flat out.
- Foreign keys, partial indexes, FOR SHARE, CREATE SEQUENCE and JSON are still refused. Foreign keys want shared row locks.
