# Hot rows

**In short.** A running transaction may take a free row lock ahead of a sleeping one, up to 16 times, which doubles the
rate of a saturated row. That mattered less than we expected. What mattered was that nobody fetches a page while holding
a hot lock.

## Problem

One merchant takes 2% of all payments, and we want 40,000 payments a second that all update one fee row: 25 us each.
Releasing locks before the log is flushed ([early-lock-release.md](early-lock-release.md)) leaves a hold of about 10 us.
But a lock that is handed to a sleeping task stays idle until that task's worker gets to it.

## Who gets a lock

To *overtake* is to take a lock that has just been freed while its first sleeping waiter is still waking up. Of the
workloads, `hot-row` has every client update one row, `pay` is the payment without SQL, and `pay-fee` is a payment that
also updates one fee row.

The variants differ only in two constants of `src/txn/locks/row_locks.*` (`max_overtakes`, `spin_steps`) and in one line
of `src/txn/writes/writer.cc`, so there is no separate commit; all were built from `d27d511`. Median and range of three
runs of 2 s on an otherwise idle 32-core machine, in thousands a second:

```
build/engine_bench --data 1GiB --local-cache 64MiB --memory-nodes 4 --workers 12 --clients 512 --seconds 2 pay pay-fee hot-row
```

| Variant | `hot-row` | its p99 | `pay` | `pay-fee` |
|---|---|---|---|---|
| Strict order of arrival | 32 (32-34) | under 25 ms | 231 (231-239) | 14 (14-15) |
| 16 overtakes, no spinning | 44 (43-44) | under 33 ms | 227 (219-241) | 21 (20-23) |
| 4 overtakes, spinning | 42 (41-42) | under 33 ms | 228 (222-231) | 20 (20-23) |
| **16 overtakes, spinning** | 65 (61-67) | under 49 ms | 246 (236-251) | 18 (18-23) |
| 128 overtakes, spinning | 73 (70-77) | under 49 ms | 242 (237-243) | 16 (16-18) |
| 16 and spinning, without keeping leaves (below) | 65 (63-65) | under 49 ms | 145 (128-154) | 18 (17-21) |

Overtaking doubles the rate of a saturated row, at the price of doubling its p99. More than 16 buys little. These are
closed loops far beyond saturation, so the latencies are queues, not service times.

## Wrong guess: that the queueing policy was what mattered

For the main job it makes no difference: even strict order does 231,000. What mattered was what the holder does while it
holds.

- **Pages lost while waiting.** A payment reads its two cold leaves, then waits for the merchant. The pool soon evicts
  such pages, so the waiter fetched them again at commit, under the lock, and made the queue longer. We saw it in a
  count: 1.34 remote reads for each `pay-fee` payment, against 1.05 for `pay`. Now a waiter keeps its leaves, out of a
  budget of an eighth of the pool. That is the last row of the table: without it `pay` loses 40%, and its p99 rises from
  about 4-6 ms to 50-200 ms.
- **That budget is why `pay-fee` is poor in the table.** 64 MiB keeps 512 leaves, and 512 waiters want three or four
  each. A temporary probe showed that 3 to 6% of the commits took 70% of all commit time. With the standard rig's
  256 MiB there were no second fetches, and fewer than 1% of the commits were slow.
- **A larger budget only moves the cliff.** Tuning the I/O loop ran into it again ([io-model.md](io-model.md)): once a
  queue is longer than the budget, most holders fetch under the lock, the row serves one of them per round trip, and the
  queue never drains. So now only the first 64 of a queue keep their leaves (`4648b2c`), and the others are told to
  fetch theirs again as they come near. The main job at scale 1024 with 2,000 clients, on 26 cores, one run each: 76,000
  to 91,000 a second before, 142,000 to 160,000 after, which is what 512 clients get. It costs 2.2 fetches a transaction
  instead of 2.0. Some 1,400 of those clients still waited for locks at any moment, since with so many a woken sleeper
  is slow to get a turn. [Bounding the transactions under way](bounding-new-transactions.md) later ended that. The table
  above is from before both changes.
- **Splits.** A full leaf needs its whole page, and it was split at commit, under every lock. Now it is split before the
  next locked read. A test shows that the split has moved (`4fe48fc`); its gain has not been measured on a quiet
  machine.

## Left alone

- A payment waits for the fee row while it holds its merchant, so at saturation the busiest merchants queue behind a
  queue, and p99 reaches hundreds of milliseconds. Serving first those who block others would help; it was not tried.
- A commit wakes the log writer before it releases its locks, which can put a system call under the hot lock.
- Increments that take no lock would remove the problem, but a `CHECK` or a `RETURNING` needs the value.

## On the standard rig

At `26fbcbe`, with seven of the 32 cores otherwise busy, one run of `bench/main_job/run --workloads uniform fee-row`
gave 90,000 payments a second that all update one fee row. The [README](../README.md#speed) has the present figure.
