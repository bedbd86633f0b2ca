# The figures of 0.5.0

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

## What they show

- The best pipelined rate is 1.35 times the best that 0.4.0 gets from the load generator in any shape. The aim was at least 1.7 times, which needs whole transactions to run on a few warm sessions.
- pgbench's median rose by 30%, but the ranges overlap, and the load generator shows no gain with one in flight. Three runs do not establish it.
- The peak with a p99 of 10 ms, and the CPU time of the other nodes, were not measured.
