# The figures of 0.5.0

**In short.** A client that pipelines reaches 565,000 transactions a second, which is 1.85 times what 0.4.0 gives the load generator, and takes half the primary's CPU time for each.
Stock pgbench gains less, and its runs overlap those of 0.4.0. Several aims were missed.

## Method

A 32-core AMD EPYC virtual machine that did nothing else ran 2e74e7a8 (0.4.0) and 377ccbc2 in turn, three times each. Both were built with their own profiles, and both had the newer load generator.
`bench/main_job/figures` ran each part on freshly loaded data, with `--old` for 0.4.0. The scripts checked their answers, and the books balanced. The loads of a part ran one after the other, in the order of its table.
The runs are short: 10 s for pgbench on the standard rig and with TLS, 8 s through the gateway, 5 s for the load generator, 4 to 7 s for pgbench's CPU time, and 2 or 3 s for the rest. Each came after 1 or 2 s that were not timed.
The host took up to 1.1 cores away, most often in the first run of 0.4.0. Each cell has the three runs in their order, and a ratio is that of the medians.

## The standard rig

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

## Four saturated workers

These ran at scale 2048. pgbench had 512 clients. The load generator had 512 connections with one in flight for 0.4.0, and 64 with 16 for 0.5.0. The last row had a cluster of its own.

| | 0.4.0 | 0.5.0 | Ratio |
|---|---|---|---|
| The primary's us for a transaction of pgbench | 49.3; 40.1; 44.1 | 37.7; 37.2; 41.5 | 0.855 |
| The same for the load generator | 47.8; 38.8; 42.8 | 21.4; 19.9; 21.6 | 0.50 |
| `select-only`, thousands a second | 184; 223; 204 | 238; 229; 230 | 1.13 |
| `tpcb-like`, thousands a second | 19.5; 23.7; 22.3 | 22.4; 22.6; 22.1 | 1.00 |
| The primary's us for pgbench with `--tls`: direct for 0.4.0, through a gateway for 0.5.0 | 57.4; 51.9; 53.9 | 38.5; 39.7; 37.6 | 0.71 |

In that last row the gateway, which ended the clients' TLS, took 28.2, 28.5 and 28.6 us.

## With TLS

Only 0.5.0 ran, at scale 1024. With 16 in flight on 256 connections it did 393,000, 337,000 and 399,000 a second, with a p99 of 39, 29 and 27 ms.
pgbench with 1,280 clients did 178,000, 175,000 and 219,000, with 16, 15 and 12 ms. That is less than in the earlier measurement below, and we did not find out why. pgbench's clock runs while its clients log in.

## Against the least that we had aimed for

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
