# How does a payment get into the log?

**Straight from its hints, at once, and through as few shared cache lines as possible. It does not wait for the other
commits of its turn.** Those that run back to back have [since come to share an append](commits-in-batches.md).

## The problem

A profile of 0.2.0 gave about 7 of a payment's 40 us to the write set, the locks, the commit and the wait for it. The commit
looked at each leaf three times, pinned it, reserved frames, and reserved and gave back log space. A model said that the append
latch would cap the log at 1.5 to 2 million commits a second, and the busiest merchant's leaf was latched for 3 us a payment.

## How it was measured

All figures are from 12 cores of an AMD EPYC VM whose other 20 cores were compiling. **A cache line took 240 to 345 ns to go from
one of them to another,** three times as long as on the Xeon of earlier entries. Most figures are single runs, and two runs of one
build differed by up to 20%. So only large differences count.

- *Engine:* `engine_bench --without-nodes --data 200MB --local-cache 2GB --workers 11 --seconds 2`. All data is local, and a sync is a
  wait of 250 us. `pay-prefetch` is the payment, with 1,056 clients. `visit-account` and `visit-merchant` update one row, with 3,300.
- *Cluster:* scale 2048 in memory-backed files, three workers, 384 clients of the load generator. With one thread, as in the first table below,
  the generator itself was near its limit.

## The plan that failed: one commit for a turn

The plan was that tasks hand their commits to a batch and sleep, so that a turn takes one reservation, one append and one wake. Its
cost can be measured without building it: a task joined a `TurnBatch` that did nothing, just before it committed.

| Engine, 1,056 clients | At once | After the turn's batch |
|---|---|---|
| `visit-account`, a second | 1,500,000 | 1,450,000 |
| `visit-merchant`, a second | 1,520,000 | 720,000 |
| `pay-prefetch`, a second | 1,280,000 | 510,000 |
| Its p99 | under 2 ms | under 98 ms |

A task that sleeps for its batch holds its rows. The busiest merchant has 2% of the payments, so at a million a second its row is
wanted every 50 us, and a turn is longer than that. No saving in the append can pay for the queue. Releasing the locks before the
batch would need readers to see rows that are in no page, which is a second version store.

## What was built instead

| Change | What it gained by itself |
|---|---|
| **Short batches** (`btree/short_batch.h`): the hints are the plan; no pins, no frames; the log is asked for the exact size, under the latches, without waiting | 99.5% of the cluster's commits go this way. The gain in CPU time was within the noise of the day |
| **One wake for each worker** (`log/watermark.h`): the log's thread wakes one waiter, and that one its neighbours | Not measured by itself |
| **A borrowed workspace** for the write set; a reader's caches kept out of the way; trees remembered from one transaction to the next | Preloading the session took 1.3% of the primary's profile before, and 0.6% to 1.6% in two runs after. No gain is proven |
| **Claim, then fill** (`log/ring.h`): the append latch shares a line with the log's end and guards nothing else. The bytes are copied after the leaves have been released, and readers wait for unfilled claims | `visit-account` went from 1,820,000 to 2,080,000, `visit-merchant` from 1,430,000 to 1,960,000, and `pay-prefetch` from 1,280,000 to 1,480,000 |
| Real `prefetchw` for those lines, which needs `-mprfchw` | `visit-account` 2,620,000; the other two within the noise |
| **Spacing the batches** (`log/writer/batch_spacing.h`) | Below |

The second search and the parsing of the redo stay. They touch only lines that the first search has just loaded, and applying the very
bytes that are logged is what keeps the primary's pages equal to everybody else's.

What is left is the busiest leaf. In `visit-merchant`, a quarter of the time goes to waiting for its latch, at about 2 million commits
a second. Readers take that latch too, and reading by version would halve its transfers.

## Batches of the log

With quick syncs the writer sent some 10,000 batches a second, of six commits each. That kept its thread at 18% of the primary, and made
up most of the storage nodes' time: wake-ups and system calls, not bytes.

| Cluster | Primary, us | Storage, us | A second |
|---|---|---|---|
| Two batches in flight | 37.9 | 21.2 | 82,000 |
| One in flight | 40.9 | 18.7 | 75,000 |
| At least 400 us apart | 34.5 | 10.9 | 84,000 |

A fixed interval would slow a few clients who wait for each commit. The rate does not tell them from a crowd, since eight of them can
commit 60,000 times a second. So the writer holds batches 300 us apart only while that gathers 16 commits in each. With 8 and with 48
clients, rate and latency were as without the rule.

| Cluster, three threads of the generator | Primary, us | Storage, us | A second |
|---|---|---|---|
| Before any work on this page | 51.3 | 24.4 | 64,000 |
| Short batches, with that hour's work on statements, descents and the pool | 41.7 | 23.4 | 76,000 |
| The same, always 300 us apart | 39.3 | 15.2 | 72,000 |
| The rule as built, with a little more of that other work | 38.2 | 15.4 | 79,000 |
| The same with six workers and 768 clients | 36.9 | 10.3 | 118,000 |

In the last of these, the transactions, the commit and the log together were a tenth of the primary's profile, without the pages' own
code and the kernel. No function of theirs had more than 1.6%. Storage's time is mostly for each batch, so it falls as the rate rises. Filing and
flushing redo were not worked on.

## What still costs

- Payments that change a row's length ran at 91% of the plain rate in one run, once the stack was no longer trimmed after each compaction. A memory node
  still compacts a full leaf for each, and took 15 us where it otherwise takes 11.
- A commit of more than 1,024 leaves is staged and folded, since it would hold its latches for milliseconds. A payroll of over 500 payments is one.

## Loading

A staged commit has a tiny group, so `BulkPace` took it for a payment. Two of those switched on the limit that protects payments from
large groups, which staged every further COPY and logged it twice. Finding the end of a leaf's mutations in a batch was quadratic too.
With both mended, scale 2048 loaded in 5.2 to 6.2 s, against 8.1 to 9.2 s. On the Xeon the first alone had taken scale 1600 from about 11 s to 7.6, and the
second to 6.

## The tail

At 215 MB a second a tail of 128 MiB lasts 0.6 s. So a primary with a large cache gives up to 1/64 of it to the tail, at most 1 GiB.
That is arithmetic: no cluster has been run at that rate.
