# Further figures of 0.3.0

Most of these are from builds before the release. [The manual](../docs/performance.md) has the methods and the rigs.

## The main job

An earlier build did better on another machine, with 299,000 flat out and a peak of 244,000. [Run in turn](results-over-time.md#did-the-main-job-get-slower),
the two builds were about as fast flat out. Their peaks have not been compared in turn.

These variants ran on earlier builds of this version, once each unless three figures are given.

| | Result |
|---|---|
| With `--tls` at scale 1024 and 1,280 clients, as a share of the plain rate over 10 s that include logging in | 67, 70 and 60%. 0.2.0 kept about 20% |
| That share with all clients logged in | 77, 82 and 68% |
| The peak with `--memory-nodes 64` | 254,000 a second |
| Flat out with `--zones 3 --zone-round-trip 2ms` | 279,000 a second |
| Its best p99, at 151,000 a second. No step down to 125,000 qualified as a peak | Just over 10 ms |
| [The load generator](../docs/performance.md#the-load-generator) flat out for 5 s, with 3,584 clients and 8 threads | 312,000 a second |
| p99.9 over 100 s at 195,000 a second, which is 80% of the peak, with 32 GiB of remote memory | 18 ms |

## Other ways to post

These are medians of three alternating runs of `bench/workloads/run --scale 2048 --seconds 3 --warmup 1 --up-flag=--remote-memory=8GiB` on such machines. The last three rows are from an earlier build.
The journal has [every run](results-over-time.md#other-ways-to-post). A busy host slowed that build's first pair by up to 45%.

| Transactions a second | Clients | This version | 0.2.0 |
|---|---|---|---|
| `multi-row-batch`, of 100 payments each | 64 | 5,370 | 1,220 |
| `interactive`: statement by statement | 512 | 105,000 | 85,000 |
| `wages` | 64 | 31,700 | 10,100 |
| `bank-orders` | 512 | 67,900 | 36,000 |
| `bulk-insert` | 4 | 137 | 16 |

## Partitions

These ran on 32 virtual cores. To repeat these, see `bench/partitions` and `bench/ageing`.

| | Result |
|---|---|
| The main job with 400 partitions, as a share of the plain rate | 95%, the median of four pairs of runs that ranged from 89.7% to 102% |
| Detaching, attaching or dropping 2 million rows, or adding a partition, at 60,000 a second | 3 to 7 ms. The longest transaction took 7 ms |
| A cold start beside 2 million or 20 million blank pages (`bench/cold_data`) | 1.3 s and 1.2 s until the standby was warm, with 2 MiB of directory |
| [An ageing ledger](partitions.md#on-a-quiet-host) at 120,000 a second, over 85 days of 10 s, until ten times the remote memory was dropped | The worst day kept 118,000 a second. A day's p99 was 2 to 4 ms, but 6, 8 and 69 ms on three days. The primary grew from 325 to 344 MiB, and the disks stayed flat |
| The same on a host that withheld a quarter of the cores at first | It fell 12 s behind in the first minute, and then caught up |

## Batches and the working day

Each is one run of an earlier build on 32 cores, by `bench/workloads/run` on the standard rig or by `bench/working_day/run` at scale 2048. The journal has [more ledgers](past-the-cache.md#where-it-stands) and [each job](working-day.md).

| | Result |
|---|---|
| Payments in batches of 100, from 64 clients | 465,000 a second. Four later runs, at least three on a busy host, did 360,000 to 376,000 |
| The p99 of 30,000 single payments a second beside 8 clients with such batches | 5.8 ms, and 8.3 to 10.2 in those runs |
| The p99 at 120,000 a second from 512 clients: alone, or beside floods, bulk changes, schema changes or `verify` | 4.2 to 9.5 ms |
| The same beside a backup or scans | 11 ms |
| The same beside 30 reports or a refill | 44 to 60 ms |
| The same beside all jobs at once | 7.2 s |

One run of this build on a second machine kept 10 ms beside reports and scans. But its p99 was 0.6 s beside the backup, 2.3 s beside COPY, 0.9 s beside DELETE and 12 s beside all jobs.

## Everyday queries

With a million payments and 160 MiB of local cache, the 816 queries of `bench/everyday_queries/run --seed 6` took half as long as in a fully cached PostgreSQL 15 (the geometric mean).
15 took over 3 times as long, and [two over 10 times](planner-cliffs.md#what-is-still-slower). That is one run with four workers.

## Where it is slower than we aim at

These break no promise.

- On 12 cores that also run the clients, ledgers of single payments reach [2 to 3.4 times PostgreSQL's rate](single-payments.md#where-it-stands), where we aim at 4.
  A table with several indexes on random keys loads only about as fast as in PostgreSQL.

- With thousands of busy clients, the rate falls. On 32 cores [5,000 kept 93%](flat-lists.md#where-that-leaves-us) of the best rate, but on a smaller machine
  [73 to 82%](crowds.md#overload), and with two workers about half. A connection pool avoids that.

- While a returning zone warms up, p99 [reaches 30 to 60 ms in single seconds](warm-standby.md#warming-up-again) if the two pools share their cores.

- If a memory node is 20 ms late during a planned restart, as on shared cores, [hundreds of pages are read from storage](warm-standby.md#a-planned-restart).

- The main job's peak was 194,000 a second when last measured, and 244,000 for an earlier build on another machine. [We do not know](results-over-time.md#did-the-main-job-get-slower) whether the code or the machine is the cause.

- Flat out, the change feed [costs 10 to 16%](change-feed.md#the-price) of the rate, where the aim is 5%.
