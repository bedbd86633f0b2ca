# Do payments stay fast beside other work?

At 120,000 payments a second they do beside eight jobs of twelve, and no wait reaches 250 ms. With all jobs at once they miss the target by far.

The target is a p99 of at most 10 ms and no wait above 250 ms, at 50,000 a second and at half of the peak. At 50,000 the
other job should take at most three times as long as alone. **Bold** figures miss it.

    make all-packages
    bench/working_day/run --rows 2000000 --jobs nothing reports logins metrics refill scans
    bench/working_day/run --rows 2000000 --jobs update copy delete backup
    bench/working_day/run --rows 2000000 --jobs verify all --rates 50000

With `--report FOLDER` it also plots latency over time. Each row is one run of `0374d2d` on [the standard rig](../docs/performance.md#the-standard-rig), on
a virtual machine with 32 EPYC cores. Latencies count from when a payment was due. "Steal" is the mean number of cores that
the host withheld, during the job and its preparation. A flood lasts 5 s, and its time is that of 10,000 requests. The time of
a refill includes 2 s of the benchmark's own pauses.

## With enough connections, and a thirtieth for long work

The runs further down had 512 connections, so much of their p99 was pgbench's own queue. The benchmark now has connections for 20 ms of traffic, and also reports latency from when a payment was sent.
`--clients 512` gives the old setting. We tried giving very long work a thirtieth of a busy worker instead of a quarter. A prototype of that raised the commits for each second of CPU time beside reports from 0.84 to 0.98 of those without.
Logins, and work that a payment waits for, kept the quarter.

    bench/working_day/run --scale 2048 --rates 100000 --no-alone --seconds 3 --rows 1000000 --report-rows 5000000 --log-folder /dev/shm

Each column is one run on 32 cores, of which **the host withheld 2 to 7**. The second had the quarter, and the log on the pages' disk. The figures are the p99 in ms from when a payment was due, and in brackets from when it was sent.

| Beside | A thirtieth, and the log in RAM | A quarter, and one disk |
|---|---|---|
| Nothing | 17 (16) | 14 (14) |
| 30 reports | 17 (16) | 15 (14) |
| Scans and sorts | 399 (20) | 13 (13) |
| A backup | 14 (13) | 16 (16) |
| COPY | 9 (8) | 1,006 (22) |
| CREATE INDEX | 34 (15), and one wait of 720 | Not run |

So **the target of 10 ms was not shown**, even beside nothing. COPY suggests that a disk for the log helps. The thirtieth shows no gain here, and we do not know why the scans were worse.
It also lost a second noisy comparison, with a p99 of 106 ms against 17 beside an index build. So it was taken back until a quiet machine has decided; `ea523d9f` has it.
All jobs at once had not ended when the run's time did. A build still pauses writers if it keeps losing ground.

## At 120,000 payments a second

    bench/working_day/run --scale 2048 --rates 120000 --no-alone --seconds 3 --rows 1000000 --report-rows 5000000 \
        --jobs nothing index alter verify backup scans reports logins metrics refill update copy delete all

This is one run of `140d2be4` on 32 cores, with 512 clients and a stale profile for the compiler. It has most of [these changes](where-payments-wait.md).
Those to the memory nodes' cores, to woken long work and to `/metrics` came later, and the reports still started thirty `psql`.

| Beside | Median, ms | p99, ms | Longest, ms | The job, s | The log's own p99, ms | Steal |
|---|---|---|---|---|---|---|
| Nothing | 1.6 | 5.5 | 15 | | 4.1 | 1.0 |
| CREATE INDEX | 1.7 | 6.6 | 47 | 11.7 | 4.1 | 0.7 |
| Five ALTER TABLE | 2.3 | 7.7 | 20 | 1.2 | 6.1 | 0.4 |
| `verify` | 2.1 | 9.5 | 23 | 23.5 | 6.1 | 0.4 |
| A backup | 2.5 | **11.1** | 30 | 6.4 | 6.1 | 1.0 |
| Scans and sorts | 1.7 | **11.3** | 42 | 3.0 | 4.1 | 0.6 |
| 30 reports | 2.0 | **44** | 91 | 2.3 | 4.1 | 1.3 |
| A flood of logins | 1.7 | 5.5 | 24 | 1.9 | 3.1 | 0.3 |
| A flood of requests for metrics | 1.7 | 8.1 | 23 | 6.3 | 4.1 | 0.6 |
| The refill of a memory node | 1.8 | **60** | 103 | 2.3 | 6.1 | 0.6 |
| UPDATE | 1.5 | 4.2 | 23 | 9.7 | 3.1 | 0.2 |
| COPY | 1.6 | 8.0 | 35 | 7.9 | 6.1 | 0.3 |
| DELETE | 1.5 | 5.0 | 20 | 6.6 | 4.1 | 0.2 |
| All at once | 2.8 | **7,250** | **7,601** | 133 | 8.2 | 0.1 |

The books balanced. With all at once, a login of the flood timed out, and the long spell is [probably a lagging build](where-payments-wait.md#what-is-left). The run below had four times the data,
and kept the clients' files on the rig's disk, so not all of the difference is the program's.

### Before those changes

This run is later than those below, and **misses the target beside nine jobs of eleven**. It had `--scale 512 --rows 1000000 --report-rows 10000000`, and 512 clients.

| Beside | Median, ms | p99, ms | Longest, ms | The log's own p99, ms | Steal |
|---|---|---|---|---|---|
| Nothing | 1.3 | 3.1 | 11 | 2.0 | 0.2 |
| 30 reports | 1.5 | **59** | 97 | 3.1 | 0.3 |
| A flood of logins | 2.5 | 8.0 | 18 | 4.1 | 1.8 |
| A flood of requests for metrics | 1.8 | 7.6 | 15 | 6.1 | 0.9 |
| The refill of a memory node | 2.4 | **34** | 56 | 6.1 | 1.1 |
| Scans and sorts | 2.5 | **348** | **391** | 6.1 | 1.3 |
| A backup | 4.7 | **182** | 213 | 8.2 | 2.5 |
| Five ALTER TABLE | 53 | **190** | 209 | 8.2 | 2.1 |
| UPDATE | 8.0 | **53** | 70 | 6.1 | 1.6 |
| COPY | 5.8 | **285** | **312** | 8.2 | 1.1 |
| DELETE | 4.8 | **82** | 94 | 8.2 | 1.1 |
| CREATE INDEX | 2.7 | **373** | **426** | 6.1 | 0.8 |

The run's time ended before `verify` did. All jobs at once, at scale 1024, took 63 s, with a median of 766 ms, a p99 of **4.8 s** and balanced books. A login of the flood timed out.

No wait inside the primary was nearly as long as these latencies, except beside the scans and the index, where the log stalled for up to 131 and 66 ms. But 512 clients can
send 120,000 a second only while a payment takes under 4.3 ms, and beyond that they queue in pgbench. The host also withheld one or two cores. So the run does not say how much is ours.
The benchmark now opens the reports' sessions beforehand, since thirty `psql` that start at once compete with pgbench and the workers.

## At 50,000 payments a second

| Beside | Median, ms | p99, ms | Longest, ms | The job, s | Alone, s | Steal |
|---|---|---|---|---|---|---|
| Nothing | 1.2 | 3.8 | 14 | | | 0.1 |
| 30 reports | 1.4 | 7.5 | 48 | 10.0 | 4.3 | 0.2 |
| Scans and sorts of whole tables | 1.3 | 8.6 | 105 | 20.6 | 13.9 | 0.2 |
| A flood of logins | 1.7 | 7.0 | 22 | 0.83 | 0.65 | 0.3 |
| A flood of requests for metrics | 1.3 | 4.5 | 14 | 6.5 | 6.5 | 0.3 |
| The refill of a memory node | 2.5 | **14.6** | 57 | 3.0 | 2.5 | 0.8 |
| UPDATE of 2 million rows | 1.2 | 2.9 | 15 | 10.4 | 5.2 | 0.3 |
| COPY of 2 million rows | 1.1 | 3.5 | 12 | 9.7 | 5.2 | 0.0 |
| DELETE of 2 million rows | 1.2 | 3.9 | 11 | 9.3 | 4.6 | 0.4 |
| A backup | 2.0 | 7.3 | 19 | 14.6 | 12.6 | 0.8 |
| `verify` | 1.3 | 3.2 | 21 | 51.8 | 43.5 | 0.2 |

## At 110,000 payments a second

This is about half of the peak of that time. The peak of this machine was not measured.

| Beside | Median, ms | p99, ms | Longest, ms | The job, s | Steal |
|---|---|---|---|---|---|
| Nothing | 1.7 | 6.8 | 19 | | 0.7 |
| 30 reports | 1.6 | **11.6** | 74 | 23.0 | 0.1 |
| Scans and sorts of whole tables | 1.7 | **16.1** | 76 | 67.6 | 0.3 |
| A flood of logins | 2.8 | **12.1** | 34 | 1.05 | 0.1 |
| A flood of requests for metrics | 1.8 | 8.9 | 25 | 6.5 | 0.4 |
| The refill of a memory node | 128 | **287** | **319** | 3.1 | 0.5 |
| UPDATE of 2 million rows | 1.6 | 6.8 | 23 | 18.3 | 0.4 |
| COPY of 2 million rows | 1.6 | 6.4 | 28 | 19.4 | 0.5 |
| DELETE of 2 million rows | 1.5 | 6.4 | 25 | 15.9 | 0.3 |
| A backup | 2.9 | **15.2** | 38 | 32.6 | 1.6 |

The books balanced after the first two commands, which posted 13.9 and 10.9 million payments.

## Schema changes

    bench/working_day/run --jobs index alter

These runs are of `7362888`, on another machine of 32 cores. During the first three, fault tests ran there too, on the same disk.

| Beside | Payments a second | Median, ms | p99, ms | Longest, ms | The job, s | Alone, s |
|---|---|---|---|---|---|---|
| CREATE INDEX on the payments | 50,000 | 1.2 | **206** | **326** | 32.7 | 22.9 |
| Five ALTER TABLE | 50,000 | 1.1 | 6.4 | 12 | 1.2 | 0.9 |
| CREATE INDEX, a second run | 50,000 | 1.2 | 6.4 | 31 | 30.3 | |
| CREATE INDEX | 110,000 | 1.1 | 8.2 | 86 | 41.7 | |
| Five ALTER TABLE | 110,000 | 2.2 | **10.6** | 27 | 10.2 | |

In the first run the log itself stalled for up to 0.4 s. We do not know whether the build's temporary files or the other programs
caused that.

## All jobs at once

On the standard rig this had not ended after 300 s at 50,000 a second, preparation included, and we stopped it. With
`--scale 1024 --rates 30000 --database-workers 8`, on a busy machine, it ended after 103 s with balanced books. The p99 was
**3.8 s**, and one of the jobs was refused for lack of memory. The last to end was an ALTER TABLE.

Those runs came before the fixes for [builds that starve](bugs/txn-build-far-behind.md). With them, and with
`--scale 2048 --rates 30000 --database-workers 8 --log-limit 256MiB` at a load of about 100 on 32 cores, it ended after 161 s with balanced
books. That machine could not keep the rate, and payments were paused for the builds, so the p99 was **103 s**. A second such run ended after 55 s with
balanced books and a p99 of **36 s**, but counts as failed: a connection of the flood of logins, whose senders run at idle priority, timed
out. The standard rig has not been tried again.

`verify` was not run at 110,000 a second.

[Short work goes first](short-work-first.md) explains the design.

## On a second machine

This is one run of `ef10a1fa` on 32 cores, at scale 2048 with a million rows in each bulk change. Other tests may have shared the disk. The books balanced.
The backup, COPY and DELETE did far worse than before, and waits for the log rose with them. We have not found out whether the disk or a later change is the cause.

    job        rate  p50 ms   p99 ms  max ms   job s alone s   log  miss workers keepers memory steal
    nothing  120000     0.8     2.1       8     3.0           1.5   0.5     0.0     0.1    4.8   0.1
    index    120000     1.0     4.7      33     5.8           3.1   2.0     0.1     0.3    4.7   0.5
    alter    120000     1.1     6.0      10     0.7           6.1   1.5     0.0     0.3    5.4   0.2
    verify   120000     0.9     5.1     164    22.9           3.1   0.8     0.0     0.4    4.7   0.2
    backup   120000     1.6   601.8*    621*    5.9          24.6   1.5     0.0     0.4    4.2   0.1
    scans    120000     1.0     5.2      22     2.0           3.1   3.1     0.1     0.2    5.3   0.4
    reports  120000     0.9     2.5      10     1.5           1.5   0.8     0.1     0.2    3.5   0.2
    logins   120000     1.0     3.9      13     1.3           3.1   1.0     0.3     0.3    3.4   0.2
    metrics  120000     0.8     5.8      15     6.3           4.1   2.0     0.1     0.5    4.3   0.0
    refill   120000     0.8    12.9*     39     2.2           6.1   4.1     0.0     0.3    4.6   0.1
    update   120000     1.0     4.3      15     4.9           4.1   1.0     0.0     0.4    5.0   0.1
    copy     120000    28.0  2336.8*   2363*    8.3         131.1   2.0     0.0     0.2    2.5   0.3
    delete   120000   207.2   883.7*    912*    4.5          24.6   8.2     2.5     0.3    2.0   0.2
    all      120000  3520.4 12332.8*  12543*   74.5          65.5   3.1     0.4     0.4    3.0   0.1
