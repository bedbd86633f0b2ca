# Further figures of 0.3.0

The sections before [the release beside 0.2.0](#the-release-beside-020) are mostly from builds before the release. [The manual](../docs/performance.md) has the methods and the rigs.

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

## The release beside 0.2.0

These are from [the standard rig](../docs/performance.md#the-standard-rig) on a 32-core AMD EPYC virtual machine, with `bench/yardstick/payments` and the `uniform` mix. The two
versions ran in turn, each three times on freshly loaded data, and the books balanced. pgbench had 9 threads, and for 0.2.0 it had 8.
The host took up to 3% of the processors during this version's runs, and up to 14% during the first run of 0.2.0.

| | Clients | First run | Second run | Third run |
|---|---|---|---|---|
| Flat out for 10 s after a warm-up of 5, transactions a second | 2,560 | 259,000 | 316,000 | 277,000 |
| The same for 0.2.0 | 512 | 160,000 | 204,000 | 207,000 |
| Peak, in steps of 4 s | 1,280 | 209,000 | 194,000 | 159,000 |
| The same for 0.2.0 | 512 | 29,000 | 122,000 | 160,000 |
| Loading, s | 16 | 52 | 46 | 50 |
| The same for 0.2.0 | 16 | 57 | 60 | 56 |
| The audit just after loading, s | 6 | 1.9 | 1.9 | 2.0 |
| The same for 0.2.0 | 6 | 7.3 | 7.1 | 6.8 |

CPU time is the median of the table's runs, over their last 4 s flat out. It includes spinning.

| us for a transaction | This version | 0.2.0 |
|---|---|---|
| The primary | 49 | 61 |
| Memory nodes | 6.7 | 10.9 |
| Storage nodes | 6.4 | 9.3 |
| pgbench | 29 | 28 |

The scoreboard's [figures of 0.2.0](workbench.md#the-start-version-020) are elsewhere.

## Standbys and the change feed

`bench/readers audit feed --standard-rig --scale 256 --clients 1280 --seconds 2 --rounds 4 --rate 120000 0` switches a reader on and off within one run of the main job.
This run had 32 virtual cores. In [an earlier one](standby-reads.md), payments stalled beside the audit for an unknown reason, and their p99 was 355 ms.

| | Result | Pairs of turns |
|---|---|---|
| The main job flat out beside an audit on the standby, which scanned 0.3 to 0.5 GiB a second | 92% of 327,000 commits a second | 4 |
| That audit at 120,000 transactions a second, which held with a p99 of 6.6 ms | 0.9 to 1.1 GiB a second | 4 |
| That audit without payments | 1.7 GiB a second | |
| A takeover under key reads and an audit, in another run | 0.47 s, as without them | 3 |
| The main job flat out, with its tables published to `pg_recvlogical` | 84% of 317,000 commits a second | 4 |
| The same at 120,000 transactions a second | The rate held with a p99 of 2.3 ms | 4 |

With three cores for each node, at scale 4096 on a busy machine, key reads on a standby reached 84 and 87% of the primary's rate (`bench/readers keys`, two runs).

## Without io_uring

With epoll, a whole cluster and pgbench on 12 cores kept 87% of their rate: 74,000 transactions a second against 85,000, at scale 2048 with four workers and
512 clients. That is one run each, on a machine whose other cores were busy. To repeat it, put `build/without_io_uring` before `spillway up`.

## Audits

`bench/main_job/audit` measures [audits](../docs/guide/auditing.md). These figures are from the standard rig on 32 cores, with 6.3 GiB in 35 million rows.
For [the yardstick's audit](../docs/performance.md#results), PostgreSQL 15 with all data in RAM took 6.2 s there (the median of three), and 2.4 s at its best on another machine.

| One pass over both tables | GiB a second | Projected for 1.5 TB, minutes | For 6 TB |
|---|---|---|---|
| Alone | 4.4 | 5.3 | 21 |
| Beside 120,000 transactions a second, whose p99 rose from 5.1 to at most 6.6 ms | 2.1 to 2.5 | 11 | 44 |
| The same in a snapshot held across 16.5 GiB of log, with 20 s of payments in it | 1.8 | 13 | 51 |

The last row is one run, in which the payments' worst second had a p99 of 9.5 ms. Reading the small, busy table of merchants in that snapshot took another 0.2 s.
The projections leave out the network, and that a snapshot slows with its age. A link of 25 Gbit/s carries 2.9 GiB a second.

On 12 cores, `verify-rows` took 1.6 s with an index on the payments, which took 17.5 s to build.

## Losing a zone

The zones were 1 ms apart. The slow-motion rig ran at scale 2048 on 6 cores, with its disks in RAM. The standard rig ran at 110,000 a second, but at 70,000
for the loss of the standby's and the third zone. These are single runs.

![The rate and the longest delay when the primary's zone is killed](../docs/zone-loss.png)

| Longest delay of a payment | Slow-motion rig | Standard rig |
|---|---|---|
| The primary's zone is killed | 0.5 s | 0.5 s |
| It falls silent, and a client asks only the standby | 1.5 s | 1.1 s |
| It falls silent, and clients give up after 2 s | 2.1 s | 2.2 s |
| The standby's zone is killed | 35 ms | 120 ms |
| The third zone is killed | 10 ms | 14 ms |
| A zone returns empty, and warms up | 73 ms | 84 ms |
| A switchover to it | 180 ms | 270 ms |
| A planned restart of a memory node | 19 ms | 25 ms |
| With 2+2+1 keepers 30 ms apart, and no fault | 36 ms | Not run |
| The same, and the primary's region is killed | 1.3 s | Not run |
| The same, and it falls silent | 4.2 s | Not run |

On `953b75c1`, the standard rig also kept 197,000 a second, 90% of its flat-out rate, through the loss of the primary's zone. Under 0.04% of a successor's misses went to storage.
[On 18 machines with 27 GiB](warm-standby.md#on-separate-machines), a zone that lost power delayed payments by at most 2.5 s. At full size, a zone that returns should be warm in about 35 minutes.

## What RDMA would change

Spillway has no RDMA transport, so this section is reasoning and not measurement.

- **Right answers would rest on the same check.** A copy is judged by its checksum, id and version, however it has travelled.
- **A lone miss would be answered sooner.** That helps most where misses depend on each other, as in statements that are sent one by one.
  A pipeline already waits once for all its pages.
- **The highest rate would rise little.** The pool and its links take [about a tenth of the primary's CPU time](turns.md#where-the-time-goes-now),
  not counting the kernel, and under load [many misses share one message](fetching-in-batches.md#measurements). Each client still needs a reply over TCP,
  and each commit still waits for a disk.
- **One-sided reads do not fit slices.** Cutting a slice and applying redo take the memory node's processor. Without it, whole pages would travel
  both ways: [63 KB for a payment](what-crosses-the-wire.md). So messages over RDMA would suit this design better.

## Projected times for 1.5 TB

| On [the guide's machines](../docs/guide/sizing.md) | Projected | Bound by |
|---|---|---|
| Loading | 3.5 hours | The primary, or the keepers' disks |
| Refilling or adding one memory node | 6 min | That node's intake |
| Refilling all of them | 20 min | The stores |
| A store catches up after 150 s away | 1 min | The log that it missed |
| A destroyed store's copies are made again | 7 min | The other stores of its zone |
| A store on a new disk copies its pages | 11 min, and up to 45 if it keeps the log | That store |
| A backup in two copies, full or incremental | 20 min | The stores, and the backup servers' links |
| `check-backup` | 12 min | The backup servers |
| A restore | 31 min, and the archive | The backup servers |
| `verify` | 27 min | The stores |

## Projected limits

**The page stores' disks, under a load that touches every page.** A store with 56,000 busy extents, which is 1.7 TiB, applies
40 MB of redo a second, and reads and writes four times that. The 30 stores of the guide get only 2.6 MB a second each.

**The single primary.** It does all the writing. Ten times the ledger would need 17 GB of directory and 128 memory nodes. With the most stores
that there can be, 64, a repair or a backup would then take five times as long.

## The five ledgers

The ledgers post payments in other ways than the yardstick. Each has about 1.5 GB at scale 1024, mixes in statements that check its
answers, and ends with an audit. `bench/workloads/run --workloads NAME` runs one alone, and also prints its misses and CPU time.

| Ledger | What differs |
|---|---|
| `rush-hour` | 90% of the traffic goes to a hot set that keeps moving |
| `settlements` | Shops' takings are locked, read and paid out beside the payments |
| `amendments` | Each change rewrites a text of 2 to 8 KB at another length. The texts repeat themselves, so both systems compress them to a few percent, and they fit into the cache |
| `bank-orders` | Keys are random or text, an order has six indexes of which three are unique, and each order is updated later |
| `wages` | One transaction in 100 is a payroll of 50 to 1,000 payments in set-based statements. The single payments change their rows' length. It has 64 clients |

## Reading the scoreboard's figures

- **CPU time is measured with saturated workers.** Idle workers spin, so with all of them the primary seems to take whatever its cores
  offer. The scoreboard uses at most `--database-workers 4`, flat out. Its row "The primary was busy on" should be at least the number of workers.
- **The peak is fragile and coarse.** It moves in steps of a tenth, and one stall of the disk fails a step. Count a gain only if it shows both between the
  medians and between the best runs. Judge small costs by CPU time and the flat-out rate.
- **Short runs flatter storage,** whose compaction has hardly begun.
- **pgbench's clock runs while its clients log in.** So the stages `tls` and `crowd` run for at least 20 s, and still understate the rate.
- **PostgreSQL runs at its best:** version 15 with all data in RAM, `full_page_writes=off`, one disk, no replica and 64 clients. Its peak depends
  mostly on the disk, so compare with its flat-out rate.

## The load generator's method

- With `--rate`, transactions fall due at random times whatever the server does, and queue for a connection. Latency counts from when a
  payment was due, so an outage shows in full. Without `--rate` it runs flat out.
- It reads `host`, `port`, `user`, `dbname`, `password`, `sslmode` and `sslrootcert` from `--dsn`, and logs in with SCRAM-SHA-256.
- A connection that ends, or is silent for `--timeout-ms` (2,000), is opened again at whichever host takes it. Only `--logins-at-once` (64) do so at a time.
- A transaction that fails is retried on any free connection until it succeeds. A payment may then prove to be posted already only if its outcome was unknown.
- It checks every answer. At the end it runs the yardstick's audit, and checks that the payments added are those acknowledged, by their count and
  by the sums of four columns. So nobody else may post meanwhile.

## The slow-motion rig

The standard rig has small data and full rates, so a refill that takes 20 minutes at full size passes in 5 seconds. To study faults
and growth, scale the rates too. Here the load and storage both run at 1/24 of the reference ledger's rates, on 1/1024 of its data.
**One second stands for 43 at full size.** It needs few cores.

    DSN=$(build/spillway up --dir /var/tmp/slow --scale 1024 --slow-storage --slow-storage-rate 1250 --zones 3 | tail -n 1)
    bench/yardstick/payments load --dsn "$DSN" --scale 1024
    build/load_generator --dsn "$DSN" --scale 1024 --rate 5000 --seconds 60

Meanwhile kill or freeze nodes; `status --json` gives each one's `pid` and `zone`. Times that are set by timeouts, such as that of
a failover, are not slowed and must not be multiplied.

## The scoreboard's stages

| Stage | Measures | Also compared with |
|---|---|---|
| `main` | The main job: flat out, the peak, loading, and the CPU time of each kind of node | PostgreSQL |
| `tls` | Flat out with `up --tls`, which encrypts between nodes too | The plain rate |
| `crowd` | Flat out with 5,000 clients | The plain rate |
| `load-generator` | Flat out with the load generator in place of pgbench | The plain rate |
| `audit` | The yardstick's audit of a freshly loaded ledger | PostgreSQL |
| `batches` | 100 payments in three statements, and 50 in one pipeline | PostgreSQL |
| `ledgers` | [Five other ledgers](#the-five-ledgers), and their loading | PostgreSQL |
| `workloads` | The other workloads of `bench/workloads/catalog.py`, and their loading | PostgreSQL |

## The load generator's fields

It prints a line of JSON for each second, and then one for the whole run:

| Field | Meaning |
|---|---|
| `tps`, `worst_second_tps` | Transactions that ended, for each second after the warm-up |
| `p50_ms`, `p99_ms`, `p999_ms`, `max_ms` | The latency of payments, rounded up by at most 1.6% |
| `client_cpu_us` | The generator's own CPU time for a transaction |
| `in_doubt`, `already_posted` | Payments that were resent after an unknown outcome, and how many of them had been posted |
| `unsent` | Transactions that were still queueing at the end. Their wait so far counts as latency |
| `unresolved` | Transactions that had not succeeded `--patience` (60) seconds after the end |
| `errors` | Failures that were retried, by SQLSTATE or cause |
| `wrong` | Wrong answers, errors that no fault explains, and the audit's complaints |
