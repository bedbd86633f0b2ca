# Dormant sessions

## The problem

A gateway's client had a task, a stack and an executor on the primary, 20 KiB or more. So a gateway did not raise the limit of 10,000 connections. With 8,000 busy ones the budget was full, and one run of six seconds had 43,266 errors `53200`.

## What was chosen

An idle session [becomes a record](../docs/internals/gateway.md#dormant-sessions). It is rebuilt from values, as after a failover, with two differences that make it exact and cheap.
It keeps a copy of its `Settings`, and it keeps its plans, so nothing is parsed or planned again and a renamed label of an enum cannot change a statement's meaning. Both are shared by a digest of their contents.

These options were reasoned about, and not built.

| Option | Why not |
|---|---|
| Drop only the task, and keep the executor | Most of the 20 KiB would stay |
| Give the session back to the gateway, and resume it when its client speaks | Each request would cost a round trip and several signatures, and the session would be missing from `pg_stat_activity` |
| Forget the last replies after a while | The next commit must record what the gateway lacks. So the primary asks, with `Idle` |
| An account of memory for each record | An account draws a whole kilobyte, which is most of what a record takes |

## What failed

- **The gateways spent their cores in the kernel.** With 12,500 idle sockets each, `perf` showed 86% of one in `io_poll_cancel`, and the crowd's median was 64 ms. Each idle read was cancelled every 2 s to look whether its peer lived, and the kernel
  searches a long list for each. The read now stays while the look is taken. Direct clients of the primary use the same code.
- **Waking a session each millisecond when there was no room,** so that nobody waits for ever. After a switchover that filled the memory, and a client got `53200`. Now that begins only after 5 s without room, and each user has a queue of its own.
- **Resuming idle sessions at a fixed pace.** On overloaded cores they kept the workers busy, and payments were 15 s late after a kill. Now a worker resumes two in a turn, and a gateway sends more only as those are answered.
  The same cores then gave 1.1 s, but at a lower rate and under another load, so the two figures do not measure the change alone.

## Measured

All nodes and clients shared 12 cores, with four workers on the primary. The build had no profile, and each figure is from one run of `bench/crowd --scale 16384`. [performance.md](../docs/performance.md#gateways) has the delays.

| Column there | Further flags |
|---|---|
| 100,000 connections | `--seconds 8 --crowd-rate 5000 --rate 5000` |
| 1,024 clients, whose peak was 40,600 a second | `--connections 0 --gateways 1 --clients 1024 --share-of-peak 0.75 --seconds 6 --steps kill freeze kill-zone freeze-zone --up gateway-workers=2 zones=3 zone-round-trip=1ms memory-nodes=4` |
| 8,000 clients, whose peak was 20,500 | `--connections 0 --gateways 1 --clients 8000 --share-of-peak 0.75 --seconds 4 --steps switchover switchover --up gateway-workers=2` |

The peaks are low because that scale leaves the primary a cache of 4 MiB.

| MiB | Without clients | With 100,000 | At most |
|---|---|---|---|
| The primary's budget | 1 | 126 | |
| The primary, resident | 255 | 348 | 471 |
| Eight gateways, resident | 186 | 1,301 | |

The 100,000 logged in within 12 s. Each request of the crowd woke a session, and took 2.0 ms at the median, with its commit.

## What stands in the way

In a profile on overloaded cores, waking was 11% of the primary's time and falling asleep 15%, beside 16% for the requests themselves. No function stood out: it is the making and freeing of an executor, and entries in four shared tables.
A pool of executors that take on any session would remove the first. It would also shorten a switchover with 8,000 busy clients, where each resumed session still gets a new task and stack.
