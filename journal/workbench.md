# A rig that shows what happens at full size

## The problem

The standard rig divides the data by 256 and leaves the rates alone. So a refill that takes 20 minutes at full size passed
in 5 seconds, and no measurement showed that a lost zone cuts the rate to a third for all that time. Nor could one machine
have zones at all.

## Zones, and the distance between them

`up --slow-storage-rate` lets storage's rate shrink with the load. `up --zones` gives every node a zone, and each zone a
loopback address of its own. `up --zone-round-trip` then delays what passes between those addresses. Only the last of these ways
was built; the others were reasoned about.

| Where to delay | For | Against |
|---|---|---|
| In the kernel, with `netem` | It delays etcd's members too, and real packets | It needs root, and changes the loopback of everything on the machine |
| In a proxy between the zones | The nodes need no change | It is a process that belongs to no zone, every node needs a second address, and a dead node seems to accept connections |
| By sleeping before each write | Ten lines | One message travels at a time, so 2 ms would cap a link at 1,000 messages a second |
| In a thread for each connection, on the side that connects | Many messages travel at once. When it is off, the sockets are the same objects as before | The thread's time counts as that node's CPU time, and what is in flight dies or freezes with the node |

The threads have [since become tasks](where-payments-wait.md#zones-2-ms-apart).

A node tells that a peer is far by its address alone. A list of the ports in other zones would have been simpler, but it
goes stale as soon as `add-memory` starts a node that the others' command lines do not name.

With a round trip of 2 ms, one client's median payment took 3.4 ms on a busy machine. A line with a round trip of 100 ms carried
250 MiB in under half a second.

## A client like an application's pool

pgbench ends at the first lost connection, so nothing could show the rate through a failover, or how late payments were.

The load generator runs on the nodes' own tasks and io_uring, so each connection is a plain loop, and a turn's sends share one system
call. It uses libpq only to parse the connection string. Logging in through libpq was rejected without a trial, since that stretches the
password again for every connection.

Both clients were run against a server that only gives canned answers, with 1,024 connections. Client and server each had 6 cores of a
32-core EPYC virtual machine whose other cores were busy. Each ran three times.

| | Threads | Transactions a second | CPU us for each | Of that outside the kernel |
|---|---|---|---|---|
| pgbench, without its log | 5 | 315,000 to 383,000 | 12.9 to 15.6 | 4.0 to 5.0 |
| The load generator | 6 | 489,000 to 523,000 | 10.7 to 11.3 | 1.5, from one profile |
| The same with 10,000 connections, one run | 6 | 403,000 | 14.1 | |

**The guess of a few microseconds in all was wrong for this machine.** The kernel takes 86%, most of it in one TCP send, which on loopback includes
the receiver's side. Only fewer packets would cut that, and the yardstick fixes one for each transaction. Threads share nothing, so a million a second should take
about 12 such cores. That was not run.

At first a failed payment waited for its own connection to come back. With 5,000 connections, 5,000 transactions a second and a killed primary, the longest
wait was then 8.1 s, though the database served again within a second. Now any free connection retries it, and the same run gave 1.0 s (one run each, on busy cores).

## The scoreboard

It only starts `bench/main_job/run` and `bench/workloads/run` and sorts what they print, so it drives any build that has `up` and `status --json`.

- The first runs with TLS and with 5,000 clients timed nothing: pgbench's clock ran out during the logins. Those stages now last at least 20 s.
- The short form was meant to take two minutes for two builds. On 12 cores beside a busy disk it took 3 min 53 s, because most steps of the search for the peak
  failed. With `--no-peak` it took 1 min 11 s.
- In those two runs both sides were the same program. Their medians of CPU time agreed within 11%, their flat-out rates within 14%, and their peaks not at all.

## The start: version 0.2.0

These ran on a 32-core EPYC virtual machine that did nothing else, three rounds each. Its host took cores away during the third round, which explains the low ends.
It is a slower machine than the Xeon of [the earlier results](results-over-time.md).

| The standard rig, 512 clients, runs of 10 s | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Flat out, a second | 168,000 | 169,000 | 10,400 |
| Peak, a second | 98,100 | 116,000 | 0 |
| Loading, s | 62.9 | 54.8 | 59.7 |
| CPU of the primary with 4 workers, us | 66.8 | 70.7 | 108 |
| CPU of memory nodes, us | 14.7 | 14.9 | 21.2 |
| CPU of storage nodes, us | 23.8 | 24.6 | 30.7 |
| The primary was busy on, cores | 4.62 | 4.39 | 3.35 |

| Ledgers at scale 1024, runs of 5 s: median (range) | Spillway | PostgreSQL | Times PostgreSQL |
|---|---|---|---|
| Loading invoices, s | 8.2 (7.7 to 13.3) | 1.4 (1.3 to 1.6) | 0.17 |
| wages, a second | 12,700 (11,600 to 12,900) | 25,300 (16,100 to 25,900) | 0.50 |
| Loading orders, s | 51.6 (47.1 to 55.9) | 28.8 (24.7 to 34.4) | 0.56 |
| amendments, a second | 24,700 (17,600 to 27,500) | 24,200 (22,700 to 40,100) | 1.02 |
| Loading cards, s | 14.5 (12.9 to 23.6) | 17.9 (17.0 to 18.9) | 1.23 |
| Loading payroll, s | 13.4 (13.2 to 19.6) | 20.0 (19.1 to 20.6) | 1.49 |
| bank-orders, a second | 37,400 (35,200 to 40,600) | 12,600 (6,550 to 17,700) | 2.97 |
| settlements, a second | 163,000 (91,900 to 184,000) | 36,700 (19,700 to 40,000) | 4.44 |
| rush-hour, a second | 232,000 (117,000 to 242,000) | 42,600 (22,000 to 42,700) | 5.45 |

The whole long form ran on **12 cores of a busy 32-core EPYC machine, whose disk was saturated by other work. Read it as rough ratios.** The flags were
`--long --scale 2048 --rounds 2 --seconds 2 --warmup 1 --up-flag=--log-limit=2GiB`. It was stopped before PostgreSQL's second round of the workloads, so those have no range.
The rows for TLS and 5,000 clients come from a run of their own straight afterwards. The primary's four workers were not saturated.

| Median (range) | Spillway | PostgreSQL | Times PostgreSQL | Share of plain |
| --- | --- | --- | --- | --- |
| Loading documents, s | 10.8 (7.70 to 14.0) | 1.10 | 0.10 | |
| Workload bulk-insert, a second | 8.00 (8.00 to 8.00) | 59.0 | 0.14 | |
| Loading invoices, s | 5.40 (4.80 to 6.00) | 0.800 (0.800 to 0.800) | 0.15 | |
| Workload bulk-update, a second | 17.0 (16.0 to 18.0) | 65.0 | 0.26 | |
| Loading orders, s | 48.7 (46.6 to 50.8) | 13.1 (12.5 to 13.6) | 0.27 | |
| Loading pgbench, s | 24.4 (21.9 to 26.9) | 7.00 | 0.29 | |
| Batches of 100, payments a second | 57,000 (53,400 to 60,500) | 196,000 (161,000 to 231,000) | 0.29 | |
| Ledger wages, a second | 4,910 (4,810 to 5,000) | 14,400 (14,300 to 14,500) | 0.34 | |
| Workload rewrite, a second | 9,080 (7,360 to 10,800) | 26,400 | 0.34 | |
| Workload read-version, a second | 76,700 (72,200 to 81,200) | 218,000 | 0.35 | |
| With TLS, a second | 19,700 (17,000 to 22,400) | | | 0.36 |
| Audit, s | 1.33 (1.30 to 1.36) | 0.490 (0.490 to 0.490) | 0.37 | |
| Workload read, a second | 52,500 (52,400 to 52,700) | 131,000 | 0.40 | |
| Workload transfer-beside-bulk, a second | 5,770 (5,320 to 6,230) | 14,100 | 0.41 | |
| Loading bank, s | 25.4 (25.0 to 25.8) | 14.3 | 0.56 | |
| Batches of 50, payments a second | 61,400 (58,000 to 64,700) | 108,000 (102,000 to 113,000) | 0.57 | |
| Workload transfer, a second | 8,850 (6,370 to 11,300) | 15,200 | 0.58 | |
| Peak, a second | 4,930 (4,910 to 4,950) | 8,380 (6,970 to 9,790) | 0.59 | |
| Workload transfer-beside-audits, a second | 6,090 (5,660 to 6,530) | 10,100 | 0.60 | |
| Workload last-transfers, a second | 58,900 (51,600 to 66,200) | 91,900 | 0.64 | |
| Workload wallet-range, a second | 7,510 (7,190 to 7,820) | 10,700 | 0.70 | |
| Workload either-side, a second | 34,500 (29,300 to 39,600) | 48,500 | 0.71 | |
| Ledger amendments, a second | 17,900 (15,800 to 20,000) | 25,000 (24,600 to 25,300) | 0.72 | |
| Loading cards, s | 10.8 (10.1 to 11.4) | 8.20 (7.90 to 8.50) | 0.76 | |
| Workload wallet-list, a second | 17,300 (17,000 to 17,600) | 22,500 | 0.77 | |
| Workload reconcile, a second | 37,700 (35,100 to 40,300) | 46,500 | 0.81 | |
| Workload payments-with-merchants, a second | 65,900 (61,800 to 69,900) | 81,000 | 0.81 | |
| 5,000 clients, a second | 45,100 (44,400 to 45,800) | | | 0.82 |
| Workload pay-changing-length, a second | 47,700 (47,600 to 47,700) | 21,800 | 2.18 | 0.82 |
| Loading payroll, s | 9.85 (9.50 to 10.2) | 8.15 (8.00 to 8.30) | 0.83 | |
| Workload select-only, a second | 152,000 (128,000 to 176,000) | 173,000 | 0.88 | |
| Workload tpcb-like, a second | 9,480 (9,200 to 9,750) | 10,700 | 0.88 | |
| Workload by-number, a second | 85,100 (84,400 to 85,800) | 96,200 | 0.88 | |
| Workload serializable, a second | 9,470 (9,420 to 9,530) | 10,200 | 0.93 | |
| Loading, s | 7.55 (6.70 to 8.40) | 7.20 (6.40 to 8.00) | 0.95 | |
| Workload one-statement, a second | 16,500 (5,780 to 27,200) | 16,700 | 0.98 | |
| Workload settle, a second | 23,000 (20,000 to 26,000) | 21,200 | 1.09 | |
| Workload last-payments, a second | 124,000 (120,000 to 129,000) | 97,200 | 1.28 | |
| Workload repeatable-read, a second | 14,500 (14,100 to 14,900) | 11,200 | 1.30 | |
| Load generator, a second | 72,400 (71,700 to 73,100) | | | 1.31 |
| Workload checked-transfer, a second | 15,700 (15,200 to 16,300) | 10,300 | 1.53 | |
| Workload touch, a second | 53,700 (51,600 to 55,800) | 32,700 | 1.64 | |
| Ledger bank-orders, a second | 13,500 (12,200 to 14,900) | 7,690 (5,980 to 9,390) | 1.76 | |
| Workload interactive, a second | 23,300 (22,000 to 24,700) | 13,000 | 1.79 | |
| Workload two-wallets, a second | 28,700 (24,900 to 32,500) | 12,400 | 2.31 | |
| Workload unprepared, a second | 28,700 (26,200 to 31,300) | 12,200 | 2.35 | |
| Workload pay, a second | 58,200 (55,300 to 61,100) | 22,700 | 2.57 | |
| Workload simple-update, a second | 37,400 (34,500 to 40,300) | 14,300 | 2.61 | |
| Flat out, a second | 55,300 (55,300 to 55,400) | 20,800 (20,800 to 20,800) | 2.66 | |
| Ledger settlements, a second | 64,200 (63,300 to 65,100) | 22,400 (21,800 to 23,100) | 2.86 | |
| Workload pay-if-covered, a second | 55,400 (50,700 to 60,000) | 17,000 | 3.26 | |
| Workload scattered-hot-set, a second | 59,300 (49,700 to 68,900) | 18,100 | 3.28 | |
| Workload upsert, a second | 95,400 (87,400 to 103,000) | 27,800 | 3.43 | |
| Workload one-message, a second | 57,400 (50,100 to 64,800) | 15,700 | 3.65 | |
| Ledger rush-hour, a second | 90,900 (89,800 to 92,000) | 24,700 (23,200 to 26,200) | 3.69 | |
| Workload reconnect, a second | 2,500 (2,300 to 2,690) | 652 | 3.83 | |
| Workload extended, a second | 54,200 (50,500 to 57,900) | 14,100 | 3.85 | |
| Workload moving-hot-set, a second | 83,000 (75,900 to 90,100) | 20,900 | 3.97 | |
| Workload pay-beside-reports, a second | 57,500 (56,100 to 59,000) | 14,100 | 4.09 | |
| Workload queue, a second | 51,800 (43,100 to 60,600) | 12,300 | 4.23 | |
| Workload pay-beside-audits, a second | 51,200 (47,400 to 54,900) | 9,640 | 5.31 | |
| Workload fee-row, a second | 14,800 (12,700 to 17,000) | 1,440 | 10.27 | |
| CPU of the primary, us | 58.7 (57.4 to 60.0) | | | |
| CPU of memory nodes, us | 13.3 (12.9 to 13.7) | | | |
| CPU of storage nodes, us | 14.8 (14.5 to 15.0) | | | |
| The primary was busy on, cores | 3.25 (3.17 to 3.33) | | | |
| CPU of the load generator, us | 16.2 (15.5 to 16.9) | | | |
