# The figures of 0.5.0

**In short.** In [the final series](#the-final-series), a client that pipelines reaches 645,000 transactions a second, which is 2.1 times what 0.4.0 gives the load generator, and takes under half the primary's CPU time for each.
Stock pgbench did 271,000, against 248,000 with 0.4.0, and the ranges overlap. Many aims were missed, and payments that are sent one statement at a time got worse. The README has the figures of that series. The sections from "Method" on are older.

## The final series

Two fresh 32-core AMD EPYC virtual machines ran 2e74e7a8 (0.4.0) and 90e085c7, each with its own current profile, by `bench/main_job/figures PARTS --against OLD_PROGRAM`. One ran `headline`, and the other `cpu tls stock gateway-cpu`.
The clusters of a part were loaded once, rested, and took turns for three rounds, so the data grew from round to round. The books balanced. Each cell has all three runs in their order, and a ratio is that of the medians.
"Logged in" is pgbench's rate after its logins. "Log" is the mean time of a batch of the log, which shows a slow disk. "Taken" is the cores that the host took away.

| Standard rig | Thousands a second | Logged in | p99, ms | Log, ms | Taken |
|---|---|---|---|---|---|
| 0.4.0, pgbench, 1,280 clients | 248.0; 287.2; 235.7 | 265.3; 306.7; 262.0 | 11.0; 9.2; 19.6 | 1.4; 1.3; 1.9 | 0.7; 0; 0.1 |
| 0.5.0, the same | 270.7; 274.5; 243.6 | 286.8; 298.0; 264.3 | 10.5; 10.2; 11.3 | 1.2; 1.3; 1.4 | 0.1; 0; 0.1 |
| 0.4.0, pgbench's peak | 128.0; 150.2; 184.3 | | 7.6; 6.5; 9.1 | 1.2; 0.9; 1.0 | 0.8; 0; 0.1 |
| 0.5.0, the same | None; 168.2; 147.9 | | 11.9; 9.3; 9.3 | 0.8; 0.9; 0.9 | 0.1; 0.1; 0.1 |
| 0.4.0, `interactive`, 512 clients | 109.1; 118.5; 112.3 | | 11.7; 9.1; 16.3 | 0.8; 0.7; 0.7 | 0.3; 0; 0.1 |
| 0.5.0, the same | 101.2; 101.2; 102.8 | | 50.0; 52.1; 46.4 | 0.7; 0.7; 0.7 | 0.3; 0.1; 0.1 |
| 0.4.0, 2,048 connections, one in flight | 301.3; 312.6; 305.4 | | 12.8; 12.9; 12.4 | 1.2; 1.2; 1.1 | 0.1; 0; 0 |
| 0.5.0, 306 connections, 32 in flight | 645.1; 619.2; 659.0 | | 26.9; 26.9; 25.9 | 3.2; 3.9; 3.0 | 0; 0; 0 |
| 0.5.0, 425,000 offered on 128 connections | 425.6; 425.1; 425.6 | | 11.8; 10.8; 13.1 | 1.3; 1.4; 1.4 | 0; 0.1; 0.1 |
| 0.5.0, pgbench through a gateway | 155.5; 156.0; 158.0 | 186.8; 186.9; 197.6 | 16.6; 17.1; 16.2 | 1.0; 1.0; 0.9 | 0; 0.1; 0 |

Loading took 49 s with 0.4.0 and 56 s now. The first run of 0.4.0 lost cores to the host, and its third had a slow disk. Both count in its median, which flatters 0.5.0: in the one round that was calm for both, pgbench's ratio was 0.96.

| Standard rig, us for a transaction | The primary, with its spinning | Memory nodes | Storage nodes | The client | The gateway |
|---|---|---|---|---|---|
| 0.4.0, pgbench | 53.2; 47.5; 53.8 | 8.4; 7.6; 8.4 | 6.3; 6.2; 6.9 | 29.2; 26.1; 28.6 | |
| 0.5.0, pgbench | 47.8; 46.0; 51.0 | 8.0; 8.3; 9.2 | 6.3; 6.2; 6.8 | 27.0; 26.4; 29.0 | |
| 0.4.0, `interactive` | 137.0; 127.2; 134.2 | 19.8; 18.6; 19.6 | 13.3; 12.7; 13.4 | 73.6; 68.7; 71.9 | |
| 0.5.0, `interactive` | 144.8; 147.8; 145.7 | 23.6; 26.2; 26.1 | 12.1; 13.2; 13.0 | 76.6; 78.9; 76.8 | |
| 0.4.0, 2,048 connections | 48.8; 47.2; 48.6 | 6.9; 7.0; 6.7 | 7.0; 7.1; 7.0 | 17.5; 16.9; 17.8 | |
| 0.5.0, 306 connections, 32 in flight | 22.7; 23.3; 22.2 | 6.9; 7.2; 6.9 | 4.1; 4.0; 4.2 | 2.5; 2.5; 2.5 | |
| 0.5.0, pgbench through a gateway | 64.8; 64.7; 61.7 | 13.4; 13.1; 12.5 | 7.6; 8.6; 8.1 | 32.2; 34.2; 32.0 | 18.5; 19.3; 18.0 |

With four saturated workers, the host took no cores away. The main job ran at scale 2048, pgbench's own scripts ran at scale 4096, and pgbench had 512 clients. The log took 2.5 ms in the first run of 0.4.0 with TLS, and at most 1.1 ms otherwise.

| Four workers | Thousands a second | p99, ms | The primary's us | The memory nodes' | The storage nodes' |
|---|---|---|---|---|---|
| 0.4.0, pgbench | 94.4; 84.1; 106.9 | 9.9; 11.0; 8.7 | 43.5; 47.8; 39.1 | 10.2; 10.7; 9.8 | 12.3; 12.5; 10.2 |
| 0.5.0, pgbench | 96.9; 106.0; 108.5 | 8.8; 7.8; 7.9 | 41.8; 39.6; 38.7 | 14.7; 13.9; 13.6 | 9.9; 9.1; 8.8 |
| 0.4.0, 512 connections, one in flight | 100.3; 99.8; 116.7 | 10.0; 9.9; 8.6 | 44.0; 44.8; 37.7 | 9.7; 9.6; 9.0 | 12.3; 12.6; 10.7 |
| 0.5.0, 64 connections, 16 in flight | 194.5; 216.9; 221.7 | 9.7; 9.5; 9.2 | 23.2; 20.6; 20.1 | 10.4; 9.5; 9.5 | 6.5; 5.8; 5.7 |
| 0.4.0, `select-only` | 229.4; 229.8; 230.8 | 4.8; 4.7; 4.9 | 17.7; 17.6; 17.5 | 3.5; 3.4; 3.4 | 0.3; 0.2; 0.3 |
| 0.5.0, `select-only` | 230.2; 224.9; 240.3 | 4.3; 4.4; 4.1 | 17.4; 17.9; 16.7 | 3.7; 3.7; 3.4 | 0.3; 0.3; 0.3 |
| 0.4.0, `tpcb-like` | 23.3; 24.9; 24.5 | 39.3; 36.3; 36.5 | 196.7; 183.3; 187.6 | 30.6; 29.8; 29.8 | 45.9; 42.9; 43.6 |
| 0.5.0, `tpcb-like` | 22.3; 23.7; 24.6 | 39.4; 41.2; 36.5 | 205.5; 193.5; 187.0 | 36.9; 37.3; 34.8 | 44.4; 42.7; 40.4 |
| 0.4.0, pgbench with TLS, directly | 63.5; 69.9; 65.2 | 29.9; 12.5; 13.2 | 47.2; 49.1; 50.3 | 12.8; 11.9; 12.2 | 14.1; 14.4; 14.7 |
| 0.5.0, pgbench with TLS, through a gateway | 87.0; 90.0; 88.5 | 11.8; 10.6; 10.8 | 44.2; 42.9; 43.0 | 21.0; 20.1; 19.7 | 12.5; 12.2; 12.0 |

In the last row the gateway took 31.1, 30.4 and 30.0 us.

| 0.5.0 at scale 1024 | Thousands a second | Logged in | p99, ms | The primary's us | Taken |
|---|---|---|---|---|---|
| 256 connections, 16 in flight | 479.5; 481.5; 480.9 | | 19.2; 17.7; 16.1 | 30.1; 29.4; 29.1 | 0.7; 0.1; 0 |
| The same with TLS | 447.5; 449.5; 450.4 | | 16.9; 16.6; 16.9 | 32.4; 31.6; 32.2 | 0.1; 0; 0 |
| pgbench, 1,280 clients | 247.8; 266.0; 285.2 | 256.4; 296.2; 306.9 | 12.3; 11.5; 10.8 | 51.8; 46.6; 45.1 | 0.5; 0.1; 0 |
| The same with TLS | 183.7; 182.5; 190.9 | 227.2; 226.3; 227.9 | 11.8; 11.3; 11.0 | 62.3; 62.8; 62.3 | 0.1; 0; 0 |

### The final series against the least that we had aimed for

| What | At least wanted | Found | |
|---|---|---|---|
| The primary's CPU time, pipelined | 0.58 times | 0.47 | Met |
| The same with pgbench | 0.85 times | 0.91 | Missed |
| The same behind a gateway, against direct TLS | 0.58 times | 0.88 | Missed |
| Flat out, pipelined | 1.7 times | 2.11, at a p99 of 27 ms | Met |
| Pipelined, with p99 <= 10 ms | 422,500 | At 425,000 the p99 was 10.8 to 13.1 ms. No lower rate was tried | Missed |
| Pipelined with TLS, as a share | 85% | 93% | Met |
| Flat out with pgbench | 1.15 times | 1.09. The rounds gave 1.09, 0.96 and 1.03 | Missed |
| pgbench's peak | 1.15 times | 0.98, and one run found no peak | Missed |
| CPU time of the memory nodes | 5 us | 6.9 pipelined, 8.3 with pgbench | Missed |
| CPU time of the storage nodes | 5 us | 4.1 pipelined, 6.3 with pgbench | Met only when pipelined |
| One client; 64 clients | No slower | 1.00 and 1.06 in the older series below | Not measured again |

`interactive` had 0.90 times the rate of 0.4.0 and about four times its p99. Every run was worse than every run of 0.4.0, with a calm disk and host, so noise does not explain it. We have not found the cause.

## Method

A 32-core AMD EPYC virtual machine that did nothing else ran 2e74e7a8 (0.4.0) and e042a16e in turn, three times each. Both had the newer load generator.
**The compiler's profile fitted 0.4.0, but was out of date for e042a16e,** which had that of 377ccbc2. With the newer profile of c81efb90, only [one part](#later-one-part-with-the-new-profile) and [the headline](#last-the-standard-rig-with-the-new-profile) were timed.
`bench/main_job/figures` ran each part on freshly loaded data, with `--old` for 0.4.0. The scripts checked their answers, and the books balanced. The loads of a part ran one after the other, in the order of its table.
The runs are short: 10 s for pgbench on the standard rig, 5 s through the gateway and for the load generator, 4 to 7 s for pgbench in the other parts, and 2 or 3 s for the rest. Each came after 1 or 2 s that were not timed.
The host took 1.0 to 1.9 cores away during the heavy loads of 0.5.0's first run on the standard rig, and at most 0.9 otherwise. Each cell has the three runs in their order, and a ratio is that of the medians.

## The standard rig

| Thousands a second | 0.4.0 | 0.5.0 | Ratio | p99 of 0.4.0, ms | p99 of 0.5.0, ms |
|---|---|---|---|---|---|
| `interactive`, 512 clients | 99; 98; 78 | 70; 90; 107 | 0.92 | 20.7; 13.0; 13.8 | 22.2; 30.0; 33.8 |
| `pay-by-function`, 512 clients | 186; 204; 129 | 173; 181; 185 | 0.97 | 5.8; 4.6; 9.5 | 6.5; 5.5; 7.7 |
| pgbench, 64 clients | 52.7; 54.7; 57.0 | 49.1; 62.1; 58.1 | 1.06 | 2.2; 2.4; 2.2 | 3.2; 2.0; 2.1 |
| pgbench, one client | 1.23; 1.26; 1.35 | 1.10; 1.32; 1.27 | 1.00 | 1.6; 1.5; 1.4 | 2.3; 1.7; 1.7 |
| pgbench, 1,280 clients | 274; 252; 303 | 225; 299; 251 | 0.91 | 9.1; 10.3; 8.1 | 12.8; 9.5; 12.6 |
| 2,048 connections, one in flight on each | 298; 293; 316 | 260; 341; 322 | 1.08 | 14.6; 13.4; 13.3 | 17.9; 13.4; 13.6 |
| 256 connections, 16 in flight | | 405; 530; 520 | | | 17.4; 14.5; 14.5 |
| 306 connections, 32 in flight | | 471; 597; 567 | | | 37.9; 35.3; 39.9 |
| 64 connections, 40 in flight | | 314; 354; 479 | | | 14.0; 13.2; 9.0 |
| pgbench, 1,280 clients, through a gateway of five workers | | 123; 172; 177 | | | 24.5; 17.5; 16.8 |
| The same, with five cores for the gateway alone | | 138; 191; 197 | | | 17.4; 12.9; 12.9 |

Last came a search for the highest rate with a p99 of 10 ms, in three steps, on 128 connections with room for 32.

| Thousands offered a second, and the p99 | First step | Second | Third |
|---|---|---|---|
| First run | 425, of which 400 were served: 328 ms | 355: 38.9 ms | 320: 15.0 ms |
| Second run | 425: 10.1 ms | 355: 12.2 ms | **320: 9.5 ms** |
| Third run | **425: 9.5 ms** | 495: 18.7 ms | 460: 26.6 ms |

Loading took 52, 54 and 51 s with 0.4.0, and 54, 51 and 49 s now. The first rows ran while [the disk](time-on-one-machine.md#what-stands-in-the-way) recovered from that.

| CPU time for a transaction, us | The primary, with its spinning | Memory nodes | Storage nodes | The client | The gateway |
|---|---|---|---|---|---|
| 0.4.0, pgbench | 51.9; 54.6; 48.3 | 7.9; 8.2; 8.3 | 7.1; 7.2; 7.3 | 26.8; 29.9; 27.5 | |
| 0.4.0, 2,048 connections | 50.1; 51.2; 47.4 | 6.6; 6.9; 6.6 | 6.8; 6.7; 6.4 | 19.2; 19.5; 18.6 | |
| 0.5.0, pgbench | 56.6; 46.5; 53.5 | 9.6; 8.0; 9.4 | 6.2; 5.7; 6.0 | 31.0; 26.9; 29.5 | |
| 0.5.0, 2,048 connections | 52.8; 43.1; 46.0 | 9.8; 8.3; 9.2 | 5.6; 5.6; 5.6 | 19.6; 18.6; 19.7 | |
| 0.5.0, 256 connections with 16 in flight | 34.2; 28.0; 28.6 | 8.9; 7.8; 8.4 | 5.0; 4.6; 4.5 | 3.1; 2.8; 3.2 | |
| 0.5.0, 306 connections with 32 in flight | 30.0; 24.8; 25.1 | 9.0; 8.2; 8.7 | 4.9; 4.6; 4.6 | 3.0; 2.7; 2.6 | |
| 0.5.0, pgbench through the gateway | 83.8; 66.2; 64.1 | 16.4; 13.2; 12.8 | 9.2; 8.1; 8.1 | 37.1; 35.1; 34.0 | 23.2; 19.5; 18.9 |
| The same, with cores for the gateway alone | 72.9; 64.1; 61.9 | 12.3; 11.9; 11.8 | 8.5; 7.1; 7.4 | 37.2; 29.3; 27.8 | 24.8; 21.3; 20.3 |

## Why a gateway is slower on one machine

On the standard rig pgbench kept 69% of its direct rate through the gateway, and 76% when the gateway had its own cores. That variant always ran second, and gained 11 to 13%.
The rig leaves nine cores to the clients, and the memory nodes use those too. In the two calm runs pgbench and the gateway together took 9.3 to 9.6 cores. So those cores are the likely limit.

With cores to spare, the gateway is faster than a direct connection. The part `gateway-share` ran feba8572, also with the old profile, with four workers on the primary, at scale 2048, and 512 clients of pgbench without TLS.

| | Thousands a second | The primary's us | Cores that the host took away |
|---|---|---|---|
| Directly | 82; 89; 91 | 47.1; 47.6; 45.9 | 0.5; 0.6; 0.0 |
| Through the gateway | 71; 97; 108 | 46.2; 39.5; 38.3 | 4.5; 0.9; 0.0 |
| The same, with cores for the gateway alone | 109; 73; 109 | 38.3; 46.9; 38.6 | 0.2; 4.4; 0.0 |

Here its own cores made no difference. Both slow runs were those in which the host took over four cores away. That may also explain [the series that disagreed](calls.md#what-each-change-gained), which did not record it.

## Four saturated workers

These ran at scale 2048. pgbench had 512 clients. The load generator had 512 connections with one in flight for 0.4.0, and 64 with 16 for 0.5.0. The last row had a cluster of its own.

| | 0.4.0 | 0.5.0 | Ratio |
|---|---|---|---|
| The primary's us for a transaction of pgbench | 53.6; 56.8; 50.7 | 52.1; 47.4; 46.3 | 0.88 |
| The same for the load generator | 50.2; 46.7; 45.2 | 26.6; 23.5; 21.5 | 0.50 |
| `select-only`, thousands a second | 163; 223; 212 | 195; 198; 233 | 0.94 |
| `tpcb-like`, thousands a second | 18.3; 25.0; 23.3 | 19.0; 18.3; 20.3 | 0.82 |
| The primary's us for pgbench with `--tls`: direct for 0.4.0, through a gateway for 0.5.0 | 62.0; 56.1; 53.7 | 53.7; 55.6; 53.8 | 0.96 |

In that last row the gateway, which ended the clients' TLS, took 34.9, 36.0 and 35.9 us.

## With TLS

Only 0.5.0 ran, at scale 1024. The clusters without encryption, with TLS and with [encryption at rest](encryption-at-rest.md#what-it-costs) each came first in one run.

| Thousands a second | Plain | With `--tls` | Share | p99 plain, ms | p99 with `--tls`, ms |
|---|---|---|---|---|---|
| 256 connections, 16 in flight | 466; 446; 475 | 393; 423; 421 | 90% | 18.4; 18.9; 17.7 | 19.7; 20.0; 20.5 |
| pgbench, 1,280 clients | 275; 236; 259 | 163; 181; 152 | 63% | 9.4; 12.1; 14.7 | 13.1; 11.5; 14.8 |

## Against the least that we had aimed for

| What | At least wanted | Found | |
|---|---|---|---|
| The primary's CPU time, pipelined | 0.58 times | 0.50 | Met |
| The same with pgbench | 0.85 times | 0.88 | Missed |
| The same behind a gateway, against direct TLS | 0.58 times | 0.96 | Missed |
| Flat out, pipelined, against 0.4.0 with 2,048 connections | 1.7 times | 1.90, at a p99 of 38 ms. With 16 in flight, 1.74 | Met |
| Pipelined, with p99 <= 10 ms | 422,500 | None of the rates tried; 320,000; 425,000 | Missed in two runs of three |
| Pipelined with TLS, as a share | 85% | 90%. pgbench kept 63% | Met |
| With encryption at rest, as a share | 95% | 99%, pipelined and with pgbench | Met, but pgbench's runs differ by more than the margin |
| Flat out with pgbench | 1.15 times | 0.91. The pairs of runs gave 0.82, 1.19 and 0.83 | Missed |
| pgbench's peak | 1.15 times | | Not measured |
| CPU time of the memory nodes | 5 us | 8.7 pipelined, 9.4 with pgbench | Missed |
| CPU time of the storage nodes | 5 us | 4.6 pipelined, 6.0 with pgbench | Met only when pipelined |
| One client | No slower | 1.00 | Met |
| 64 clients | No slower | 1.06 | Met |
| The gateway's own CPU time, without TLS | 18 us | 19.5 | Missed |

## What got worse since the series before

We had not found the causes. [A later entry](many-in-flight.md) shows that the fall of pgbench was mostly the disk.

- pgbench fell from 1.29 times the rate of 0.4.0 to 0.91, and `tpcb-like` from 1.00 to 0.82. The ranges of the two versions overlap in both.
- Behind a gateway with `--tls`, the primary took 54 us instead of 39, in all three runs, while 0.4.0 took 56 instead of 54. With the new profile it was back at 40.
- The memory nodes took 8.7 us for a pipelined transaction instead of 5.8, while those of 0.4.0 hardly changed. They now [share the clients' cores](time-on-one-machine.md#later-the-memory-nodes-cores).
- The p99 of `interactive` was again about twice that of 0.4.0.

## Later: one part with the new profile

A fresh machine of the same kind ran the part `gateway-cpu` on 2e74e7a8 and e59943ed in turn, three times each: four workers, scale 2048, `--tls`, and 512 clients of pgbench for 7 s. The host took no cores away.
The standard rig was to run too, but the few lines that drove it failed at an import, and no time was left for another series. **So its figures above are still those of the old profile.**

| | 0.4.0, directly | 0.5.0, through a gateway | Ratio |
|---|---|---|---|
| Thousands a second | 70.3; 78.9; 87.7 | 90.3; 103.0; 103.7 | 1.31 |
| p99, ms | 14.3; 13.2; 11.6 | 10.9; 10.0; 9.7 | 0.76 |
| The primary's us for a transaction | 53.7; 50.2; 44.3 | 46.1; 40.2; 39.6 | 0.80 |
| The memory nodes' | 13.1; 13.1; 11.6 | 22.8; 18.9; 18.7 | 1.44 |
| The storage nodes' | 17.1; 15.9; 14.1 | 14.4; 12.5; 12.5 | 0.79 |
| The client's | 52.3; 50.2; 44.4 | 54.0; 48.6; 48.0 | 0.97 |
| The gateway's | | 31.7; 28.5; 28.2 | |

The primary is back at 40 us, from 54. The aim of 0.58 times is still missed. The machine and some code changed along with the profile, and 0.4.0 also fell, from 56 us to 50, so the profile's own share is not known.
The memory nodes took more than those of 0.4.0 in every run. There are two leads, both untested:

- Their pages became a memfd (25bb2ea8). We first guessed that this cost them their huge pages, but `src/memory/segment.cc` already declined those at 377ccbc2. Shared memory may still cost more to fault in.
- They now share the clients' cores (f60fefb6).

## Last: the standard rig with the new profile

A fresh machine of the same kind ran 2e74e7a8 and 735f0c42 in turn, three times each, both with the scripts of 735f0c42. Each run loaded the standard rig afresh and went straight to the loads below, in their order: 10 s of pgbench, and 5 s for each of the others.
Unlike in the full series, no gateway was started, and no lighter loads came first while the disk recovered. The host took at most 0.2 cores away.

| | Thousands a second | p99, ms | The primary's us | The memory nodes' | The storage nodes' | The client's |
|---|---|---|---|---|---|---|
| 0.4.0, pgbench, 1,280 clients | 234.7; 302.5; 255.3 | 14.1; 10.8; 12.2 | 57.1; 47.8; 53.5 | 8.2; 7.3; 7.7 | 6.5; 6.5; 6.5 | 26.8; 25.8; 25.4 |
| 0.5.0, pgbench, 1,280 clients | 243.3; 238.9; 222.9 | 12.6; 15.6; 14.4 | 55.0; 56.5; 57.4 | 9.5; 9.6; 9.8 | 5.9; 6.2; 6.1 | 27.6; 28.3; 28.3 |
| 0.5.0, 306 connections, 32 in flight | 501.2; 672.1; 614.3 | 36.4; 24.8; 27.1 | 27.6; 22.2; 24.5 | 7.2; 7.2; 7.6 | 4.0; 3.8; 4.2 | 2.0; 2.6; 2.6 |
| 0.5.0, 256 connections, 16 in flight | 560.5; 594.2; 516.2 | 12.3; 11.6; 13.4 | 26.4; 24.9; 28.0 | 7.2; 6.8; 7.6 | 4.3; 3.8; 4.5 | 2.6; 2.4; 2.7 |

Loading took 47, 52 and 48 s with 0.4.0, and 46, 48 and 53 s now.

The new profile did not bring pgbench's rate back: it is 0.94 times that of 0.4.0, and within its range. The memory nodes again took more CPU time than those of 0.4.0 in every run.
The pipelined medians are higher than with the old profile, but the ranges overlap. 64 connections with 40 in flight were not run again, so that row has left the README.

## Earlier: before encryption at rest and dormant sessions

A 32-core AMD EPYC virtual machine that did nothing else ran 2e74e7a8 (0.4.0) and 377ccbc2 in turn, three times each. Both were built with their own profiles, and both had the newer load generator.
`bench/main_job/figures` ran each part on freshly loaded data, with `--old` for 0.4.0. The scripts checked their answers, and the books balanced. The loads of a part ran one after the other, in the order of its table.
The runs are short: 10 s for pgbench on the standard rig and with TLS, 8 s through the gateway, 5 s for the load generator, 4 to 7 s for pgbench's CPU time, and 2 or 3 s for the rest. Each came after 1 or 2 s that were not timed.
The host took up to 1.1 cores away, most often in the first run of 0.4.0. Each cell has the three runs in their order, and a ratio is that of the medians.

### Then: the standard rig

| Thousands a second | 0.4.0 | 0.5.0 | Ratio | p99 of 0.4.0, ms | p99 of 0.5.0, ms |
|---|---|---|---|---|---|
| `interactive`, 512 clients | 80; 87; 107 | 85; 109; 93 | 1.07 | 13.1; 11.2; 16.9 | 11.9; 25.6; 24.7 |
| `pay-by-function`, 512 clients | 122; 164; 195 | 132; 214; 184 | 1.12 | 9.5; 7.8; 4.7 | 10.3; 4.3; 7.8 |
| pgbench, 64 clients | 52.7; 62.4; 58.0 | 53.9; 63.3; 64.0 | 1.09 | 3.3; 2.3; 2.8 | 4.4; 2.1; 2.0 |
| pgbench, one client | 1.31; 1.69; 1.53 | 1.55; 1.44; 1.44 | 0.94 | 1.6; 1.1; 1.2 | 1.2; 1.3; 1.3 |
| pgbench, 1,280 clients | 259; 322; 254 | 335; 344; 301 | 1.29 | 9.7; 7.1; 13.4 | 6.5; 6.6; 8.1 |
| 2,048 connections, one in flight on each | 271; 335; 305 | 356; 406; 339 | 1.17 | 15.5; 11.4; 12.3 | 10.6; 9.3; 11.4 |
| 256 connections, 16 in flight | | 493; 510; 489 | | | 15.6; 15.1; 15.7 |
| 306 connections, 32 in flight | | 557; 602; 565 | | | 36.4; 34.3; 36.4 |
| 64 connections, 40 in flight | | 416; 443; 414 | | | 10.8; 10.2; 10.9 |
| pgbench, 1,280 clients, through a gateway of five workers | | 193; 198; 193 | | | 14.4; 14.0; 14.3 |
| 425,000 offered on 128 connections with room for 32 | | 425; 425; 425 | | | 10.4; 9.3; 12.3 |
| The same with 330,000 offered, in the first and the third run | | 330; 330 | | | 7.2; 6.9 |
| The same with 500,000 offered, in the second run | | 501 | | | 52 |

Loading took 51, 49 and 47 s with 0.4.0, and 50, 48 and 50 s now. The first rows ran while [the disk](time-on-one-machine.md#what-stands-in-the-way) recovered from that.

| CPU time for a transaction, us | The primary, with its spinning | Memory nodes | Storage nodes | The gateway |
|---|---|---|---|---|
| 0.4.0, pgbench | 54.0; 44.8; 51.7 | 8.1; 6.8; 7.7 | 6.9; 6.3; 6.7 | |
| 0.4.0, 2,048 connections | 53.9; 44.9; 49.1 | 7.2; 6.2; 6.4 | 6.6; 6.0; 6.5 | |
| 0.5.0, pgbench | 43.2; 41.4; 46.8 | 6.6; 6.4; 6.9 | 5.4; 5.2; 5.6 | |
| 0.5.0, 306 connections with 32 in flight | 26.8; 24.8; 26.5 | 5.8; 5.4; 5.8 | 4.3; 4.0; 4.1 | |
| 0.5.0, pgbench through the gateway | 57.5; 56.8; 56.8 | 9.3; 9.1; 9.0 | 7.8; 7.7; 7.7 | 17.8; 17.4; 17.8 |

### Then: four saturated workers

These ran at scale 2048. pgbench had 512 clients. The load generator had 512 connections with one in flight for 0.4.0, and 64 with 16 for 0.5.0. The last row had a cluster of its own.

| | 0.4.0 | 0.5.0 | Ratio |
|---|---|---|---|
| The primary's us for a transaction of pgbench | 49.3; 40.1; 44.1 | 37.7; 37.2; 41.5 | 0.855 |
| The same for the load generator | 47.8; 38.8; 42.8 | 21.4; 19.9; 21.6 | 0.50 |
| `select-only`, thousands a second | 184; 223; 204 | 238; 229; 230 | 1.13 |
| `tpcb-like`, thousands a second | 19.5; 23.7; 22.3 | 22.4; 22.6; 22.1 | 1.00 |
| The primary's us for pgbench with `--tls`: direct for 0.4.0, through a gateway for 0.5.0 | 57.4; 51.9; 53.9 | 38.5; 39.7; 37.6 | 0.71 |

In that last row the gateway, which ended the clients' TLS, took 28.2, 28.5 and 28.6 us.

### Then: with TLS

Only 0.5.0 ran, at scale 1024. With 16 in flight on 256 connections it did 393,000, 337,000 and 399,000 a second, with a p99 of 39, 29 and 27 ms.
pgbench with 1,280 clients did 178,000, 175,000 and 219,000, with 16, 15 and 12 ms. That is less than in the earlier measurement below, and we did not find out why. pgbench's clock runs while its clients log in.

### Then: against the least that we had aimed for

| What | At least wanted | Found | |
|---|---|---|---|
| The primary's CPU time, pipelined | 0.58 times | 0.50 | Met |
| The same with pgbench | 0.85 times | 0.855 | Missed, by less than the noise |
| Flat out, pipelined, against 0.4.0 with 2,048 connections | 1.7 times | 1.85, at a p99 of 36 ms. With 16 in flight, 1.61 | Met in the deepest shape only |
| Pipelined, with p99 <= 10 ms | 422,500 | 425,000 in one run of three, and 330,000 in the other two. Nothing between was tried | Missed |
| Pipelined with TLS, as a share | 85% | 80%, across two scales | Missed |
| Flat out with pgbench | 1.15 times | 1.29. The pairs of runs gave 1.29, 1.07 and 1.18 | Met, but the ranges overlap |
| pgbench's peak | 1.15 times | | Not measured |
| CPU time of the memory nodes | 5 us | 5.8 pipelined, 6.6 with pgbench | Missed |
| CPU time of the storage nodes | 5 us | 4.1 pipelined, 5.4 with pgbench | Met only when pipelined |
| One client | No slower | 0.94, within the range of 0.4.0 | Not shown |
| 64 clients | No slower | 1.09 | Met |
| The primary's CPU time behind a gateway | 0.58 times | 0.71 | Missed |
| The gateway's own CPU time, without TLS | 18 us | 17.8 | Met |

The rate of `interactive` has not fallen, but its p99 was twice that of 0.4.0 in two runs of three. Runs of 3 s on a disk that has just taken a load cannot say whether the code is the cause.

## Earlier: before records and gateways

A 32-core AMD EPYC virtual machine that did nothing else ran 2e74e7a8 (0.4.0) and e0d2adb5 in turn, three times each, on freshly loaded data. Both were built by `make`, with their own profiles.
Every answer was checked, and the books balanced after each run. All runs were flat out, for 10 s with pgbench and 8 s with the load generator, after 3 s to warm up. Both sides had the newer load generator.
The four loads of the standard rig ran one after the other on the same data, in the order of the table.

| Thousands a second | 0.4.0 | 0.5.0 | p99 of 0.5.0, ms |
|---|---|---|---|
| pgbench, 1,280 clients | 249; 284; 255 | 262; 333; 338 | 12.2; 7.3; 6.8 |
| 2,048 connections, one in flight on each | 278; 327; 351 | 343; 342; 322 | 11.3; 12.8; 11.8 |
| 256 connections, 16 in flight | 226; 218; 243 | 443; 495; 441 | 16.9; 15.4; 17.2 |
| 64 connections, 40 in flight | 96; 92; 106 | 352; 397; 369 | 12.5; 11.1; 11.6 |
| pgbench with `--tls`, scale 1024 | 205; 178; 213 | 221; 224; 200 | 12.0; 10.8; 12.8 |
| 256 connections, 16 in flight, with `--tls`, scale 1024 | 212; 184; 171 | 354; 367; 298 | 25.6; 24.8; 27.9 |

Loading the standard rig took 50, 48 and 48 s with 0.4.0, and 46, 47 and 51 s now.

With four saturated workers at scale 1024, the primary took 36.0, 40.6 and 39.3 us of CPU time for a transaction under 0.4.0, from 512 connections with one in flight.
It now takes 23.9, 23.6 and 24.4 us from 64 connections with 16 in flight. That is 0.61 times as much.

### What they showed

- The best pipelined rate is 1.35 times the best that 0.4.0 gets from the load generator in any shape. The aim was at least 1.7 times, which needs whole transactions to run on a few warm sessions.
- pgbench's median rose by 30%, but the ranges overlap, and the load generator shows no gain with one in flight. Three runs do not establish it.
- The peak with a p99 of 10 ms, and the CPU time of the other nodes, were not measured.
