# The gateway

## The problem

In 0.4.0 every failover broke every connection. Four stock pools got 13 to 167 errors each, even at a planned switchover, and two of them hung for the whole 30 s of a
frozen primary. Between separate machines the primary was also bound by its packets, since each client's request came in one of its own.

This entry is about the gateway's own process. [The record of each commit](commits-in-doubt.md) has an entry of its own, and [the guide](../docs/guide/gateways.md) says what users see.

## What was chosen

**The gateway is ignorant on purpose.** It names places in a client's stream by byte offsets, keeps the bytes after the last place that the primary has marked as answered, and keeps
an opaque copy of the session's state. After a break it shows the new primary those offsets, and is told from where to send. It never looks into a request but for its first byte,
and of a reply it reads only the framing and the transaction's status. So all the rules on running twice have one owner, on the primary.

**Each worker is a whole gateway.** It has its own clients, its own links, and its own connections to every database node. Workers share only counters and the table of cancel keys.

**A standby holds a link open, and answers it when it takes over.** So there is no polling, no handshake after the failure, and no timeout on the old primary. Of two that have answered, the higher epoch wins.

## The options

These were reasoned about, and not measured.

| Option | Why not |
|---|---|
| Number requests by counting Syncs and Queries | A COPY swallows Syncs, and an error swallows Queries until the next Sync. The count would need the primary's state, and one slip gives every later request its predecessor's answer |
| Ask etcd, or poll `/primary`, for who leads | It adds an interval to every failover, and the first stops working when etcd does |
| Give a link up after a second of silence | A primary that only pauses would lose all its open transactions and session locks, which direct clients keep. A silent link is replaced only if another node leads, or if the same node answers a second call and the first stays silent for 1.5 s more |
| Remember the highest epoch for good | A cluster that is restored has lower ones. A wrong choice costs only time, since a deposed primary confirms nothing |
| Hold replies back until their ReadyForQuery, so that none ever leaves in part | A client that flushes within a pipeline would wait for the rest, and notices would come late. Only an unfinished message of up to 32 KiB is held back |
| Pass the sockets to a successor | TLS state would have to go with them, between two versions. The successor shares the port instead, and a one-instruction filter gives it all new callers, so that none is reset in the old one's queue |

## Measured

All nodes and the client shared 12 cores of a busy 32-core EPYC virtual machine, at scale 4096, with two memory nodes and four workers on the primary. Whole runs differed by a third,
so for CPU time the variants stayed connected, with 512 clients of stock pgbench each, and took 14 turns of 0.3 s in random order. The figures are medians.

### The gateway's CPU time

Four fifths of it are the kernel's. The one `send` to the client is half of all, since on loopback it also does the client's receiving. The gateway's own code takes 3.5 us.

| Each change alone, over TCP, with two workers | us a transaction | Requests in a message to the primary |
|---|---|---|
| None: a message in each turn of the worker | 17.7 | 4.7 |
| Preloading the streams of a batch of replies | 17.0 | 4.7 |
| Gathering until 1/16 of the requests in flight have come, for 300 us at most | 18.4 | 11.1 |
| The same with 1/8 and 500 us | 17.4 | 16.5 |
| Reno in place of BBR on the clients' sockets | 17.1 | 5.0 |
| Running the link's receiver before other tasks | 17.9 | 4.6 |

These differences are barely more than the noise. We had guessed that gathering would save 2 us, and it saves none on one machine. It was kept, with 1/8 and 400 us, because it cuts the
packets to a third, and those bound a primary between machines. **That gain was not measured there.** A link with under 16 requests in flight never waits, nor does a client within a transaction, which may hold rows.
Preloading was kept, and the other two were not.

At first a Parse waited for company too. pgbench prepares each statement in a round trip that holds up its whole thread, so a Parse now leaves at once.

[Measuring performance](../docs/performance.md#gateways) has the figures as shipped.

### What stands in the way

Over TCP the gateway cannot reach 10 us: one receive and one send for each transaction take more than that in the kernel. A Unix socket gets there, and so would a client with several requests in flight.

At half of the peak the gateway adds 0.75 ms to the median, against a goal of 0.5. With `load_generator`, 256 clients at 35,000 a second and files in a tmpfs, the medians of five runs were
1.25 ms directly, 1.86 through a gateway that did not gather, and 2.00 as shipped. So gathering is the smaller part. We suspect two more wake-ups of sleeping threads on cores that 17 threads share,
and that two workers send a whole commit group's replies one after another, but neither was isolated. Try it with cores of the gateway's own first.

Each Parse is a round trip to the primary, in which pgbench holds up a whole thread. Between machines, 2,048 clients spent 45 s on that. For the gateway to answer a known Parse, the primary must be able to take that answer back,
as when the table is gone, and the reply offsets must allow for it. [That has since been built](known-statements.md), as have [calls](calls.md).

### Resuming thousands of sessions

At first every session was resumed at once. With 8,000 clients at 8,000 transactions a second, a payment was then 1.25 s late at a switchover and 1.56 s at a kill, where with 512 clients it was 0.12 and 0.52 s.
Each resumption makes a task and a session on the primary, and a client that spoke queued behind all the idle ones. So a link now resumes 100 idle sessions every 100 ms, and any other at once.
**Its gain is not established.** The one comparison ran on an overloaded machine, where the latest payment took 2.4 s without it and 3.7 s with it, and the p99 2.3 s and 2.1 s. It can help only while most clients are idle.

### A switchover with 8,000 busy clients

The times are from the nodes' logs on a busy machine, at 20,000 transactions a second.

| Step | ms |
|---|---|
| The primary lets open transactions end | About 100 |
| It ends its term, and the successor hears of that | 190 to 260 |
| The successor takes over | 45 |
| The sessions are resumed, and the backlog is served | 600 to 900 |

The second step should take no time. The task that hands over waited three times behind thousands of sessions that were freeing their stacks. The last is spread over page faults, plans and the first statements, and was left alone.

| Change | The second step, ms |
|---|---|
| Each session yields as long work before it is freed | 150 to 290, so it was dropped |
| The tasks that resign and hand over are hurried | 140 to 270, since the channel's writer still queued |
| **That, and the channel is opened on the reserved worker** | 7 to 15 |

On 12 cores of their own, at 30,000 a second, the latest payment of eight switchovers took 0.74 to 0.91 s before, and 0.61 to 0.81 s after.

### Four stock pools

HikariCP 2.7.9, psycopg_pool 3.1.5, asyncpg 0.27 and node-postgres 8.23 each had 16 connections through one gateway, with their default settings and no retries. Each transaction locked a row, updated it and added a posting without a key, in separate round trips.
Together they did about 2,800 a second on a busy machine. In the end each pool had exactly as many postings as it had seen commits.

| The primary | Times | Errors | The longest transaction |
|---|---|---|---|
| Goes on | 1 | None | 0.13 s |
| Hands over | 10 | None | 0.06 to 0.15 s |
| Is killed | 2 | 42 of `40001`, for the transactions that were open | 0.52 s |

### The primary's zone is lost, with some clients in it

Three zones were 1 ms apart, on 12 cores, at scale 4096 with four workers. `load_generator` offered 85,000 a second, 75% of its flat-out rate, on 1,024 connections through the gateway of another zone.
In the primary's zone a gateway served 32 clients of pgbench, which held merchants' rows in interactive transactions. All of that zone was hit at once, with its gateway and clients.

| The zone | The latest payment, two runs | Errors, and clients lost outside the zone |
|---|---|---|
| Is killed | 0.56 s; 0.75 s | None |
| Is frozen | 1.08 s; 1.10 s | None |

The payments in the ledger were exactly those that had been acknowledged. A frozen process's kernel still acknowledges packets, so this is not quite a cut.
