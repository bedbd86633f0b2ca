# What is left to gain in a short statement?

sysbench-tpcc and pgledger should reach twice PostgreSQL's rate. We suspected the cost of statements that come as text, and
[waits for the log](early-answers.md). Both guesses were wrong, and **neither workload reaches twice at every setting.**

## Where the time goes

A transaction of sysbench-tpcc has about 28 round trips. It costs sysbench 0.6 to 1 ms of CPU, the primary about 1 ms, and PostgreSQL 2.6 to 4.3 ms.

| Share of the primary's samples | |
|---|---|
| The kernel | 61% |
| Of which waking a client, and going to sleep | 33% |
| SQL and the engine | 37% |
| Of which finding the plan for a text, and reading its literals | 4% |

So SQL that cost nothing would save under a fifth of what client and server take together. The client's time alone bounds the ratio near 5, and with our half of the
sockets near 2.5. With few clients a transaction also waits about 1 ms for three keepers, where PostgreSQL syncs one disk.

At READ COMMITTED with 16 clients, a transaction had 0.06 replies that waited for the log before its COMMIT. At REPEATABLE READ it had 0.35, half of them conflicts. The
others are updates whose snapshot is not yet durable. Excusing those needs one durable position for the whole transaction. We reckoned 3%, and did not build it.

## What was changed

| Change | What it gained by itself |
|---|---|
| An UPDATE by key no longer runs as a scan above READ COMMITTED | The scan was 5% of SQL's samples in sysbench-tpcc |
| The columns of a locked row are kept without a growing vector | That was 4% of them |
| A row that is read and then locked takes one descent, and a function's statements by key run as flat lists | Not measured alone |
| A worker reuses the blocks that it has just freed | In pgledger, 12% of a call was one load in `mi_heap_malloc`. With the rows above, a transfer took 161 and 165 us in user mode, against 204 and 211 |
| A check of a foreign key fetches its parent once, and uses no buffer or cache of the session | 49.6 and 52.1 us a payment against 51.5 and 52.4, which is within the noise |
| A transaction that others have queued for is hurried | See below |

**Hurrying.** The holder of a hot row is waited for through each of its round trips. Its reply now leaves before the turn ends, and its next statement goes before
the others that are ready. Nobody spins for it while it waits for its client. That holds for 64 round trips, or a few endless transactions could starve a worker's other clients.
It was switched on and off in one running cluster, in runs of 2 s, with the workers pinned.

| Transactions a second | Off | On |
|---|---|---|
| `interactive`, 256 clients | 64,100; 64,700; 66,500 | 63,600; 71,900; 74,200 |
| sysbench-tpcc, 64 clients, REPEATABLE READ | 4,641; 4,272 | 4,902; 4,583 |
| The same at READ COMMITTED | 5,470; 5,928 | 6,162; 5,157 |

We nearly threw it away. Without pinning, `interactive` gave 17,700 to 20,400 with it off, and 17,600 to 19,000 with it on. A trace then showed commits that waited 7 ms for a log in memory,
while several cores idled. Other work filled the rest of the machine, and we take the cause to be that the kernel then [leaves a woken thread beside its waker](what-bounded-the-rig.md).

## Where that leaves us

Clients and all nodes had twelve cores of a busy machine. The pages were in memory, and the logs on a shared disk. The build had neither LTO nor a profile.
PostgreSQL 15 had no replica, and `full_page_writes=off`. Each figure is one run of 2 or 3 s, in transactions a second. "Pinned" means a core for each of five workers,
and one for all three storage nodes.

| sysbench-tpcc, ten warehouses | PostgreSQL | Not pinned | Pinned | Pinned, with sysbench on other cores | Ratio of the last |
|---|---|---|---|---|---|
| 16 clients, REPEATABLE READ | 3,086; 2,788 | 3,004 | 4,048 | 3,503; 3,903 | 1.1; 1.4 |
| 16 clients, READ COMMITTED | 3,226; 2,905 | 3,575 | 4,520 | 4,570; 4,214 | 1.4; 1.5 |
| 64 clients, REPEATABLE READ | 2,204; 2,098 | 3,904 | 4,094 | 5,046; 4,888 | 2.3; 2.3 |
| 64 clients, READ COMMITTED | 2,681; 2,671 | 4,687 | 5,175 | 7,147; 6,227 | 2.7; 2.3 |

Ten workers without pinning did no better than five. All 100 of sysbench-tpcc's checks passed.

| pgledger, 20 clients of pgbench | PostgreSQL | Not pinned, beside the first | Pinned, beside the second, just after a restart | Ratio |
|---|---|---|---|---|
| 10 accounts | 1,916; 1,708 | 11,269 | 8,178 | 5.9; 4.8 |
| 50 accounts | 6,438; 5,742 | 12,833 | 10,831 | 1.99; 1.9 |
| 10,000 accounts | 8,734; 6,947 | 17,094 | 8,279 | 1.96; 1.2 |

Its tests are in Go, whose modules we did not have. Its books balanced, and its examples gave the recorded rows, except where they need ltree or PostgreSQL 18's `uuidv4()`.

The yardstick's payment ran pinned, at scale 4096, with 256 clients and everything in memory:

| | Payments a second | The primary's CPU, with its spinning | Share of the rate |
|---|---|---|---|
| As a pipeline | 111,800; 119,400; 114,000 | 49.2; 47.3; 49.2 us | |
| With keys to wallet and merchant | 111,900; 103,500; 109,600 | 50.4; 52.0; 50.5 us | 100; 87; 96% |
| As one function | 110,100; 125,300; 113,400 | 48.4; 45.6; 51.0 us | 99; 105; 99% |

Without pinning, and before the change to the checks, the keys kept 87, 86 and 83%, at 47 to 50 us against 40 to 41. The function kept 93, 87 and 89%, at 43 to 48 us.
