# What bounds statements of many rows?

**Page faults, lookups of keys that cannot exist, batches that take each other's slices, and work under the lock of a hot row.** Without
most of that they reach 0.8 to 2.2 times the rate of PostgreSQL. The aims of four times its rate, and of a million payments a second, were missed again.

Unless it says otherwise, each figure is one run of `bench/workloads/run` for 3 s at scale 2048, with 4 memory nodes and files in a tmpfs. It had 12 cores of an EPYC VM whose
other 20 were compiling. Runs of like code differed by up to 30%, so the counts are the firm part. The compiler's profile was out of date.

## What the profiles showed

| Workload | Bound by | Evidence |
|---|---|---|
| `bulk-insert`, `bulk-update` | CPU | 24% of the primary in page faults. About 1,000 fetches a statement, nearly all for UUIDs that it had just drawn |
| Loading orders | CPU | A seventh of its fetches brought whole pages, since two loaders had met in a leaf |
| `multi-row-batch` | Waits | 16 waits for pages, where two statements need 3, and a p99 of 400 ms |
| `mixed-batch`, whose merchants are in every batch | The hottest row | 16% of the primary went to undoing hot leaves to the statement's snapshot, after the wait and so under the lock |

## What each change gained

The first four were built together, so the table gives the count or the share that belongs to each. Together they took `bulk-insert` from 35 statements a second to 87, and `bulk-update` from 46 to 119.

| Change | Measure | Before | After |
|---|---|---|---|
| Large buffers are reused (`base/large_blocks.h`) | The share of the primary in clearing new pages, `bulk-insert` | 19% | 0.9% |
| A fresh random UUID is locked, but not looked up | Fetches of a `bulk-insert` | 964 | 62 |
| | Fetches of a `bank-orders` transaction | 5.5 | 4.7 |
| One descent for neighbouring keys, and a second round for those that a slice left out | Waits of a batch | 16.4 | 15.5 |
| A commit plans a parent at a time, and the write set skips its keys' common prefix | Not measured apart | | |
| After a wait for a lock, the next rows are fetched again together | A batch's p99, ms | 287 | 176 |
| The rows of a range are locked without a descent | The primary's time for a `bulk-update`, ms | 19.8 | 17.1 |
| A load replaces a slice that has been read, and does not widen it | Whole pages fetched to load orders | 255,000 | 198,000 |
| A batch reads its rows before it waits for the first | `mixed-batch` without its FOR UPDATE, a second | 844 | 1,287 |
| Four batches at a time on a worker (`txn/engine/batch_limiter.h`) | Waits of a batch. With places that last 20 ms, not 100, they were 9.3 | 15.2 | 6.6 |

UPDATE with FROM, DELETE with USING and upserts from a query now **sort their keys**, and fetch the first 128 at once, where 100 rows took four round trips.
That was not timed apart. It ends the deadlocks between batches that name the same rows in different orders, if the plan looks the rows up by a unique key.

The log's segments get no zeros during a load. That was reasoned from the rig's idle cores, below.

### Why a UUID may go unchecked

It has 122 bits from OpenSSL's generator. Among a trillion keys, the chance that a new one is taken is below 1 in 10^24, far less than that of damage that passes a checksum.
The key is still locked, since RETURNING may tell it to another client. A statement with a trigger or a stored function looks it up as before. A UUID that the client makes up gains nothing.

## Tried, and not kept

| Change | Found |
|---|---|
| Fetching the remaining keys again after any miss, up to three times | 15.3 waits, against 13.4. During each further wait, others took more slices |
| No batch replaces a slice that another has yet to read | 15.2 waits, and a quarter more bytes. Both failures pointed to the number of batches under way |
| Huge commits hold their splits while one keeps losing its plan | Loading orders lost 330 plans and spilled 6 times, against 258 and 4 |

## Where it stands

The last run also has other layers' changes of the same day.

| | Before | After | PostgreSQL |
|---|---|---|---|
| Batches of 100, payments a second | 129,000 | 216,000 | 260,000 |
| `mixed-batch`, payments a second | | 107,000 | 49,000 |
| `wages`, a second | 15,800 | 17,800 | 18,300 |
| `bank-orders`, a second | 19,400 | 20,900 | 13,900 |
| `bulk-insert`, a second | 35 | 98 | 82 |
| `bulk-update`, a second | 46 | 140 | 90 |
| Loading payments, s | 5.9 | 4.4 | 6.7 |
| Loading payroll, s | 4.4 | 3.2 | 8.1 |
| Loading bank, s | 13.3 | 7.6 | 15.6 |
| Loading orders, s | 17.5 | 14.3 | 11.4 |

At scale 1024, batches did 230,000 payments a second, and single payments 86,000.
On these four workers, 30,000 payments a second beside 8 clients with batches had a p99 of 11 and 15 ms in two runs.

## On the standard rig

This is one run on a quiet machine of 32 cores, after the first four changes only.

| | Result | Cores in use |
|---|---|---|
| Batches of 100, payments a second | 465,000 | The memory nodes had 3.3 of their 4 busy, and 11 others were idle |
| The p99 of 30,000 payments a second, beside 8 clients with 1,760 batches a second | 5.8 ms | |
| Loading | 42 s | 20 were idle. The primary used 3.7, and storage 2 |

So the load is not bound by a processor. It writes its 5.8 GB of log six times to one disk, and up to nine times with the zeros. We suspect the disk, and found no change that had slowed it.

## What is left

[A later entry](past-the-cache.md) goes on from here.

- A payment in a batch takes 13 us of the primary, 7 of storage and 5 of the memory nodes. PostgreSQL, which neither fetches nor replicates, takes about 25 with its client.
  Four times its rate needs a cheaper fetch and cheaper redo for each leaf in all three, not a quicker executor.
- While orders load, workers spin for about a tenth of their time on the latches of each other's commits.
- Batches that share a row hold it through their whole commit. Only adding to a balance without its lock would lift that.
