# The main job's results, run by run

**In short.** [The manual](../docs/performance.md#results) has the present figures. These are the earlier runs since
[the stall](where-the-time-goes.md#the-stall-that-held-the-peak-down) was found, the worse ones included. Rates are in
thousands of transactions a second.

## The whole of `make bench`, beside PostgreSQL

This is the standard rig with 512 clients. Rates are in thousands of transactions a second. All figures are from `8e3026a` ([the fixes since `8dac77e` cost about 9% flat out](cost-of-the-fixes.md#speed)), on a virtual machine with
32 Xeon cores and 128 GB. Its host is shared, and other runs differ by a fifth or so.

**`make bench`**, one run. PostgreSQL has all its data in RAM, no replica, and 64 clients.

| | Spillway | All data local | No memory nodes | PostgreSQL 15 |
|---|---|---|---|---|
| `uniform`: peak; flat out | **227**; 284 | 200; 251 | 15; 16 | 11; 54 |
| `regulars`: peak; flat out | **239**; 267 | 220; 316 | | |
| Every payment also updates one fee row, flat out | 140 | | | 3 |
| Statement by statement; also unprepared, flat out | 180; 180 | | | 39; 32 |
| One client: median, ms | 0.42 | | | 0.27 |
| Loading, s | 27, 24 | 28, 29 | 28 | 43 |

| For each transaction | Misses | Bytes moved | CPU us: primary, memory, storage | Data / cache |
|---|---|---|---|---|
| `uniform` | 1.87 | 1,480 | 46, 14, 8 | 38 |
| `regulars` | 0.75 | 1,830 | 43, 11, 8 | 35 |
| All data local, `uniform` | 0 | 0 | 44, 0, 8 | 0.4 |
| No memory nodes, `uniform` | 1.83 | not counted | 624, 0, 176 | 26 |

![p99 against throughput, in that run](../docs/latency.png)

Remote memory is not really faster than local: the difference between the two is smaller than that between runs. The primary's CPU
time includes spinning. PostgreSQL's p99 was over 10 ms at nearly every rate on this disk, so compare with its flat-out rate.

**Ten minutes at a steady rate**, one run each:
`bench/main_job/run --systems spillway --workloads steady --rate 181300 --up-flag=--remote-memory=32GiB`. The data grows to 18 GiB, which the
standard 16 would not hold.

| Rate; share of that peak | p99; p99.9, ms | Worst second | Checkpoint lag, MiB | The primary, MiB |
|---|---|---|---|---|
| 181; 80% | 6; 13 | 99% | 1,030 to 1,203 | 543 to 558 |
| 193; 85% | 10; **123** | 82% | 958 to 1,088 | 542 to 559 |

The target is a p99.9 of 25 ms at 80%. Do not count on it: an earlier run at 80% of a higher peak missed it too.
[What stands in the way](where-the-time-goes.md#what-stands-in-the-way) is in the journal.

## On one Xeon with 32 cores

The changes between these commits mend bugs, and hardly touch the path of a payment. We take the differences for the
host's, but did not run the versions alternately. The peak moves in steps of a tenth of the flat-out rate.

| Code | Command | `uniform`: peak; flat out | `regulars` | All data local, `uniform` | Fee row | Statement by statement |
|---|---|---|---|---|---|---|
| `c97620c` | `test/chaos/run limits` | 249; 314 | | | | |
| `252e582` | `make bench` | 241; 269 | 261; 291 | 266; 334 | 130 | 160 |
| `00f4f3a` | `test/chaos/run limits` | 188; 270 | | | | |
| `00f4f3a` | `make bench`, stopped for a bug fix | 223; 249 | 208; 298 | | 110 | 148 |
| `8e3026a` | `make bench` | 227; 284 | 239; 267 | 200; 251 | 140 | 180 |

`uniform` at a steady rate, with 32 GiB of remote memory:

| Code | Rate | Seconds | p99, ms | p99.9, ms | Worst second | |
|---|---|---|---|---|---|---|
| `d26fe4c` | 193 | 600 | 14 | 87 | 95% | A build may have overlapped its end |
| `d26fe4c` | 193 | 270 | 6.5 | 30 | | |
| `8e3026a` | 193 | 600 | 10 | 123 | 82% | 85% of its own peak |
| `8e3026a` | 181 | 600 | 6.2 | 13 | 99% | 80% of its own peak |

## An earlier comparison with 0.2.0

`97eb78c0` and `b691af1` ran in turn on the standard rig, on a 32-core AMD EPYC. The host was short of processors during the
first run of the former and the first two of the latter. Rates in this section and the next are not in thousands.

| | Clients | First run | Second run | Third run |
|---|---|---|---|---|
| Flat out for 10 s, transactions a second | 2,560 | 242,000 | 329,000 | 304,000 |
| The same for 0.2.0 | 512 | 189,000 | 136,000 | 186,000 |
| Flat out again, for 4 s | 1,280 | 262,000 | 327,000 | 306,000 |
| The same for 0.2.0 | 512 | 99,000 | 208,000 | 215,000 |
| Peak, in steps of 4 s | 1,280 | 48,000 | 263,000 | 221,000 |
| The same for 0.2.0 | 512 | 83,000 | 69,000 | 163,000 |
| Loading, s | 16 | 51 | 51 | 50 |
| The same for 0.2.0 | 16 | 63 | 60 | 55 |
| The audit just after loading, s | 6 | 5.2 | 6.8 | 4.8 |
| The same for 0.2.0 | 6 | 11.3 | 7.2 | 7.0 |
| With `--tls` at scale 1024, as a share of the plain rate. The 12 s include logging in | 1,536 | 37% | 55% | 61% |
| The same for 0.2.0 | 512 | 17% | 15% | 19% |

In three pairs of runs before that, `wages` did 12,700 to 14,600 a second, and 7,400 to 11,800 on 0.2.0. After the work on scans, the audit took 1.4 to 2.1 s in eight runs, none of them the first after a load.

## The later build of 0.3.0

The manual's main table is from `0587386e`, which had a fresh profile, in turn with `b691af1`. The medians' ratios are 1.36 flat out and 1.59 for the peak, and the best runs' are 1.53 and 1.31.

| | `0587386e` | `b691af1` |
|---|---|---|
| Flat out, in the last 4 s | 263,445; 344,026; 302,517 | 165,163; 208,787; 211,779 |
| The primary's CPU then, us | 54.5; 43.4; 48.5 | 75.4; 61.4; 60.6 |
| The host took, flat out, % | 0.9; 1.0; 2.0 | 4.2; 0.1; 0.0 |
| The p99 of the steps that failed, ms | None; 48, 24; 113, 35, 10.7 | Six, from 13 to 281; 14, 16, 12; none |

### Did the main job get slower?

The earlier build's ratio was 1.63. Since then, memory nodes move among their cores and idle workers offer theirs. So `fdec5275` and `25f9dcfa` ran in turn on the standard rig.
The host was short of processors throughout, which makes this weak evidence. The books balanced. The batches came after the main job, and each was timed for 4 s.

| | `25f9dcfa` | `fdec5275` |
|---|---|---|
| Loading, s | 45.5; 45.2; 38.4 | 40.4; 35.0; 36.6 |
| Flat out, 2,560 clients | 172,883; 177,685; 147,168 | 121,029; 173,097; 173,763 |
| The primary's CPU, us | 59.4; 60.0; 62.9 | 83.1; 70.6; 66.8 |
| The host took, % | 21; 20; 25 | 27; 18; 20 |
| `multi-row-batch`, 64 clients | 3,681; 3,596; 3,612 | 3,134; 3,787; 3,845 |
| The host took, % | 11; 10; 12 | 15; 9; 7 |
| The p99 of `paced-pay-beside-batches`, ms | 9.4; 8.3; 10.2 | 13.7; 10.3; 9.4 |
| The host took, % | 18; 17; 21 | 25; 19; 15 |

The rates follow the host, and not the build. So one earlier run with 376,000 payments a second in batches and a p99 of 10.05 ms does not show a regression either. But loading was slower in all three pairs, and we did not look for the cause.

On another, quiet machine of 32 cores at scale 1024, `0587386e` did 490,596 and 449,765 flat out, in turn with 456,856 and 400,294 for `fdec5275`. Their primaries took 28.9 and 31.9 us, against 32.8 and 36.4.
No audit is on record for those runs. The peaks were not compared in turn, so a loss there is not ruled out.

The working day did not end within 330 s on the busy host, which took 15% of the processors, and left no figures. `bench/readers` ran just after it, when the host took nothing.

## An earlier build of 0.3.0

The host took up to 4% of the processors during the search for this version's second peak, and up to 2% during the first of 0.2.0.

| | Clients | First run | Second run | Third run |
|---|---|---|---|---|
| Flat out for 10 s after a warm-up of 5, transactions a second | 2,560 | 299,000 | 284,000 | 301,000 |
| The same for 0.2.0 | 512 | 184,000 | 187,000 | 181,000 |
| Peak, in steps of 4 s | 1,280 | 244,000 | 90,000 | 246,000 |
| The same for 0.2.0 | 512 | 140,000 | 157,000 | 152,000 |
| Loading, s | 16 | 56 | 49 | 48 |
| The same for 0.2.0 | 16 | 59 | 53 | 54 |
| The audit just after loading, s | 6 | 1.9 | 1.9 | 1.8 |
| The same for 0.2.0 | 6 | 6.8 | 7.6 | 7.0 |
| With `--tls` at scale 1024, as a share of the plain rate. The 10 s include logging in | 1,280 | 67% | 70% | 60% |
| The same for 0.2.0 | 512 | 19% | 20% | 23% |
| That share in the last 4 s, with all clients logged in | 1,280 | 77% | 82% | 68% |
| The same for 0.2.0 | 512 | 21% | 21% | 25% |

CPU time is the median of those runs, over their last 4 s flat out. It includes spinning.

| us for a transaction | This version | 0.2.0 |
|---|---|---|
| The primary | 46 | 66 |
| Memory nodes | 7.7 | 11.5 |
| Storage nodes | 6.8 | 9.4 |
| pgbench | 27 | 30 |
| The primary with four saturated workers and 512 clients, at scale 1024 on a second such machine | 39 | 47 |

The main table is from `10451de3`, and the rest from `ec395255`, on two 32-core EPYCs of family 25.

| Against `b691af1` | Wanted | Found |
|---|---|---|
| Flat out | 1.8 times | 1.63 times |
| Peak | 1.8 times | 1.60 times |
| The primary's CPU with four workers | 50% | 84% |
| CPU of the memory nodes | 7 us | 7.7 us |
| CPU of the storage nodes | 5 us | 6.8 us |
| Loading | 1.6 times as fast | 1.10 times |
| TLS, as a share of the plain rate | 70% | 77%, but 67% with the logins |
| The peak with 64 memory nodes | 85% | 104% of the other machine's |
| The peak with zones 2 ms apart | 85% | None |
| p99.9 at 80% of the peak | 25 ms, in three runs of 300 s | 17.6 ms, in one of 100 s |

- The yardstick counts what was finished, and its clock runs during logins. So a step of 4 s reports about a tenth less than was offered with 1,280 clients, and 6% less with 512.
- The peak of 90,000 came after p99s of 10.4 to 14.9 ms at five higher rates. The first of those steps had 12.6 ms with hardly any steal, so the host does not explain all of it.
- With zones 2 ms apart, p99 was 617 ms at 206,000 a second, 101 at 203,000, 14.3 at 177,000, just over 10 at 151,000, and 13.0 at 125,000. We did not look for the cause.
- The steady run had a p99 of 6.0 ms, and its longest payment took 79 ms. With 2,560 clients and five threads, the load generator did 303,000 a second.
- Loading is probably bound by the one disk that all storage nodes share. It wrote 31.5 GiB in 31 to 35 s on the second machine. At scale 1024 it wrote 7.1 GiB in 6.4 s, and 0.2.0 wrote 16.5 in 13.4 s.
  All of these are near 1 GiB a second. The disk was not measured by itself.

### Other ways to post

The host took 1.5% of the processors during the workloads' first run on 0.2.0, 3.9% during that on 0.3.0, and at most 0.2% later.

| Transactions a second | 0.3.0 | 0.2.0 |
|---|---|---|
| `multi-row-batch` | 3,585; 3,540; 3,921 | 950; 1,289; 1,161 |
| The same on `0587386e`, on another machine | 5,369; 5,404; 5,064 | 1,165; 1,250; 1,223 |
| `interactive` | 105,097; 103,012; 98,379 | 59,859; 89,269; 86,527 |
| The same on `0587386e`, on another machine | 104,264; 109,172; 104,923 | 77,415; 84,945; 89,400 |
| `wages` | 28,183; 31,676; 31,677 | 5,822; 10,654; 10,110 |
| `bank-orders` | 46,926; 67,940; 68,629 | 36,043; 35,379; 37,695 |
| `bulk-insert` | 99; 137; 148 | 15; 16; 18 |
| The main job with four workers, in the last 4 s of 6 | 104,028; 109,692; 114,999 | 74,755; 96,486; 97,347 |
| The primary's CPU in those, us | 42.2; 39.2; 37.5 | 60.0; 46.6; 45.9 |

### Losing a zone

The manual's run did 172,000 a second flat out and 94,000 within 10 ms, on a busy host. While a zone warmed up, p99 was 8 ms in the median second and 14 in the worst.
The planned restart of a memory node sent 3,414 reads to storage, beside 822,000 to remote memory. The loss of the standby's zone sent 1,539, beside 1,453,000.

It replaced this run of `953b75c1` at 110,000 a second, which lacked [two changes](warm-standby.md#on-the-standard-rig). The rates differ, so the two do not show what those gained.

| | Longest delay of a payment |
|---|---|
| The primary's zone is killed | 1.7 s |
| It falls silent | 4.2 s |
| The standby's zone is killed | 42 ms |
| The third zone is killed | 11 ms |
| A zone returns empty, and warms up | 1.5 s |
| A switchover to it | 283 ms |
| A planned restart of a memory node | 29 ms |

## Against the first version

It is the commit in `bench/BASELINE`. It took turns with `ec395255` on the standard rig and a 32-core EPYC, flat out for 8 s after a warm-up of 3. The books balanced.
Rates are in thousands.

| | Clients | Flat out | In the last 4 s | The host took, % | Loading, s |
|---|---|---|---|---|---|
| **0.3.0** | 2,560 | 293, 255, 247 | **315, 280, 275** | 3.2, 7.1, 5.0 | 28, 42, 34 |
| The first version | 512 | 30, 62, 59 | 41, 83, 84 | 1.2, 0.2, 1.7 | 29, 43, 43 |

Logging in takes much of the first version's 8 s, so compare the last 4: the medians' ratio is 3.4. The times for loading cannot be told apart.

Earlier, the two ran alternately on a slower 32-core AMD EPYC at `290935f`: the standard rig, and
`bench/yardstick/payments peak --mix uniform --seconds 20 --warmup 5`. Every run is shown.

| | Peak | Flat out | Loading, s |
|---|---|---|---|
| **Spillway** | **156, 171, 130** | 197, 215, 219 | 29, 48, 44 |
| The first version | 58, 69, 54 | 83, 87, 67 | 42, 39, 38 |

The first version's slow logins cost its figures about 12% in runs this short, and its runs had the busier host.
