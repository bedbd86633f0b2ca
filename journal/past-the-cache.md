# Should a batch's rows pass through the cache?

**No. A batch now keeps the rows that it fetches to itself, which halves its waits and gains a fifth.** With cheaper memory nodes and sorted inserts, statements
of many rows reach 1.1 to 2.1 times the rate of PostgreSQL. Four times was missed again, and a million payments a second has not been shown.

Each figure is one run of 2 or 3 s of a workload of `bench/workloads`, at scale 2048, with 4 memory nodes and files in a tmpfs. It had 12 cores of an EPYC VM whose other 20 were
compiling. The primary's six threads each had a core, the memory nodes two, the storage nodes and the standby three, and pgbench one. The builds had neither link-time optimisation
nor a profile. Runs of like code differed by up to 20%.

## The budget

The standard rig gives 14 cores to the workers, 4 to the memory nodes, and 4 to the storage nodes and the standby. At a million payments a second, those are the microseconds that each may spend.

| us for a payment in a batch of 100 | Budget | Before | After |
|---|---|---|---|
| The primary | 14 | 16.0 | 13.5 |
| Memory nodes | 4 | 5.7 | 4.6 |
| Storage nodes | Under 4 | 7.1 | 6.1 |

No function of ours had over 2.5% of the primary. A third of the storage nodes' time went into waking threads, which depends on the log's batches and not on their size.

## Past the cache

Of a batch's 199 fetches, 7.5 brought whole pages, which were over half of its bytes. The cache holds one slice of a leaf. A second batch that wanted another row of it waited
for the first fetch, and then fetched the page as if it were hot. So a batch waited 6.5 times, where it needs 3.

| Option | Outcome |
|---|---|
| Let a batch replace only slices that have been read | [Tried before](many-rows.md#tried-and-not-kept), without gain |
| Several slices of one leaf in the cache | Not built. Every reader, writer and sweep assumes one frame for a page |
| **The transaction keeps the rows, and commits blindly** | Built (`pool/misses/cache_bypass.h`). One fetch in eight still goes through the cache, so that hot leaves are found |

| One cluster, switched while it ran | Payments a second | p99, ms | Waits of a batch | KB of a batch |
|---|---|---|---|---|
| Through the cache | 263,000 | 88 | 6.1 | 185 |
| Past it, in the runs before and after | 321,000 and 309,000 | 42 and 31 | 3.2 | 117 |

We had expected the primary to save 15%, and it saved about 9%. The rows are cold again by the time that they are read, wherever they lie.

At first a row was given up if its leaf had changed and the snapshot was more than 8 MiB of log old. A statement that had waited long for a lock would then fetch such leaves one by one,
under its locks. The row is now taken back through the log, as a leaf's would be.

## The memory nodes

A node searched three times for each record, checked the keys on both sides of a row that it had found, and checked all 16 KiB for a record with two keys. It now searches once.
Two sound slots confirm the guess that its preload made.

| `memory_node_bench`, ns, the mean of two runs side by side | Before | After |
|---|---|---|
| A wallet, fetched and patched | 1,300 | 1,030 |
| A payment, fetched and inserted | 1,650 | 1,160 |
| An entry of an index | 1,570 | 820 |
| Two entries in one record | 4,380 | 1,430 |

The steadiest comparison is one cluster in which half of the nodes run each program. There the gain was smaller, since a real node mostly waits for the first touch of each page.

| CPU time, new nodes against old | Memory nodes | Storage nodes |
|---|---|---|
| `multi-row-batch` | -10% | -18%, but the old one was the first, which has about 12% more work |
| `bulk-insert`, on the busy cores | -36% | Not changed yet |
| `pay`, at 61,000 a second | No change | No change |

A store now files a record in one step, and flushes a page's buffered redo without encoding it again. These were not measured apart.

## Sorted inserts

COPY and an INSERT of many rows queue their entries, and write them in the order of their keys. That ends deadlocks between batches with the same keys. Of the entries that collide, the first
to have come is reported, and an error in a later row first lets the queue be written, so the error is the one that PostgreSQL gives. Its share of the profile of `bulk-insert` stayed at about 12%.

## Tried, and not kept

| Change | Found |
|---|---|
| A worker ends its turn once a task has computed for 50 us, so that fetches leave sooner | 328,000 and 308,000 a second, against 321,000 and 309,000 |
| Requests to memory nodes four times as often | 314,000 a second, with a quarter more messages |
| No limit on the batches of a worker | 290,000 a second, and a p99 of 228 ms. Batches queue for each other's rows |
| Eight batches on a worker, not four | 4 to 9% more, and nearly twice the p99 |
| Huge pages on the memory nodes | 15% less of their time. We could not rule out [the stalls](first-touch.md) on so busy a machine |
| A node loads a line of each 4 KiB of a copy, as it used to | No difference, so it no longer does |

## Where it stands

The later builds also have other layers' changes of the same day. In the last, a sorted statement fetches up to 512 keys at a time, and long plans split nearly full leaves early.
Its workers also keep to their own cores, and spin there. So its primary took 15.9 us for a payment, its memory nodes 3.9, and storage 5.5. PostgreSQL had all 12 cores.

| A second | Before | After | The last build | PostgreSQL |
|---|---|---|---|---|
| Payments in `multi-row-batch` | 225,000 | 276,000 | 330,000 | 304,000 |
| Payments in `mixed-batch` | 102,000 | 110,000 | Not run | 59,000 |
| `wages` | 23,600 | 33,100 | 38,800 | 26,300 |
| `bulk-insert` | 78 | 103 | 120 | 73 |
| `bulk-update` | 122 | 151 | 152 | 74 |

With the cores as each build shares them out, 30,000 single payments a second beside 8 clients with batches had a p99 of 4.7 ms in two runs, against 6.9 before. The batches meanwhile went from 1,190 a second to 2,070.
With pgbench confined to one core, which it filled, the middle build had a p99 of 115 ms, against 23.

- Before the last build, the workers were about a third idle. A round trip takes 0.8 ms, since the links share them.
- `mixed-batch` holds its hottest row for a millisecond of plain CPU time: two statements and the commit. Only adding to a balance without its lock would lift that.
- `wages` can fall into a convoy of batches that wait for each other's rows. One run of an earlier build dropped from 30,000 to 10,000.
