# Do whole transactions need sessions of their own?

**No. A request of prepared statements is a *record*: it is decoded once, fetched together with others, and waits without a stack. But it runs on its connection's own session.
Shared sessions could save a few percent more, and would have to repeat every rule that belongs to a session.**

## The problem

A prototype had halved the primary's CPU time by running whole transactions on a few warm sessions, which it called lanes. It ignored users, settings, cancel requests, `currval` and the order of a client's transactions.
[No wait at a Sync](no-wait-at-a-sync.md) had since taken a part of that gain. So we first measured what was left.

## How it was measured

All ran on 12 cores of an EPYC VM whose other cores were busy, built without LTO and profile, with files in a tmpfs, four memory nodes, and two or three workers. The scale was 2048 or 4096.
Temporary switches were flipped in one running program, in random order, for 14 to 50 turns of about 0.1 s each. A ratio is of the workers' CPU time for a transaction, and its range is twice the standard error.
Microseconds are from `perf` and single runs of 3 s, and are only good for their proportions.

| Before, us of the workers | 64 connections, 16 in flight | pgbench, 384 clients |
|---|---|---|
| All | 23.1 | 36.9 |
| The kernel | 5.4 | 14.6 |
| `Session::run`, which is all statements and the commit | 8.1 | 9.4 |
| The rest | 9.6 | 12.9 |

A connection with 16 in flight has a warm session already. So the statements lose only 1.3 us to a cold one, and all cold state together costs 4.6 us, or an eighth. Much of that is the socket, the inbox and the
task, which a lane must touch too. Much of the remainder was not the session at all, but the stack that each transaction kept while it waited for its pages.

The pipelined client lost in other ways. On the standard rig its 16 transactions waited for pages 2.6 times, since the lookahead ended after 48 statements, often inside a transaction that held locks. A time slice of 250 us ended inside one too.
And its answers left in pieces, at 10 us for each message, so that its next requests came in pieces.

## What each change gained

| Each by itself | 64 connections, 16 in flight | 16 connections, 40 in flight |
|---|---|---|
| All requests that have arrived are decoded once, and fetched together | 0.92 ± 0.07 | 0.88 ± 0.06 |
| Answers to requests that came together leave together | 0.99 ± 0.09 | 0.96 ± 0.06 |
| A task yields between transactions, just before its slice would end | 1.06 ± 0.10 | 0.97 ± 0.08 |
| **All three** | **0.89 ± 0.07** | **0.80 ± 0.08** |

Only the first is established by itself. The second took the client's own time from 4.0 us to 3.5 and 2.6. Holding an answer for 1, 3 or 9 ms at most gave 11.9, 13.4 and 15.3 records in a batch, at the same cost.
With all three, waits for locks fell from 1.7 and 6.5 in 1,000 transactions to 0.1 and 0.7. With the first alone they were 0.1 and 1.5.

| Later changes | Load | Gain |
|---|---|---|
| A request that has arrived in part waits for its rest, and the inbox keeps 32 KiB | 40 in flight | 26 records in a batch instead of 20, in different runs |
| The keys of a stored function are fetched ahead | One connection with 16 calls of `pay()` in flight | 3.4 times the rate. Before, each call waited for its pages in turn |
| The next record is preloaded while one runs | 40 in flight | 0.96 ± 0.06, between two programs |
| **A lone record waits in its worker's `FetchQueue`, without a stack** | 384 clients through a gateway | **0.92 ± 0.04** |
| | pgbench, 256 clients | **0.94 ± 0.04** |

Those last two were measured with records on the heap. The primary's allocator gives free memory back at once, so each burst of records cost calls of `madvise` and page faults, 3.5% in a profile. They now come from a list of spares.

One client alone did 1,500 a second with the earlier changes and without them. With the `FetchQueue` it did 0.99 ± 0.03 times its rate without, and 64 clients 1.02 ± 0.09 times.

## Places for distant pages

Between machines a miss took 10 ms, and 4,096 clients behind gateways stopped at 77,000 a second, with the workers half idle. That is the `Turnstile`'s 128 places on each of six workers, divided by 10 ms.
A record that waits holds no lock and no stack, so only the cache limits how many may. Places are now added while the worker is idle and most of those inside are such records, up to 1,024, or one for each 32 KiB of the worker's share of the cache.
The older rule for adding places takes a quarter away at each busy moment, and would have settled near 24 on a worker that is half busy. This one takes two away, and adds sixteen.

The kernel here cannot delay packets, so we stopped the memory nodes for 6 ms in every 8. One worker with 700 clients then did 1.45 ± 0.19 times the rate, on cores that were heavily shared. It has not been measured between machines.

## What was not taken

| Option | Found |
|---|---|
| Lanes: shared sessions, one for each profile | Not built. What is still cold for a lone record is its session, its transaction and its statements, whose preloading is 4% of a profile. A lane would need a proxy for the activity, the locks' owner, the cancel flag, `currval`, the memory account and the `Gate`, and a list of all that a function might touch |
| Pipelined connections take turns after each transaction, so that their commits form batches | 1.05 ± 0.03 with seven workers and all data local, and 5.5 waits for locks in 1,000 instead of 0.1. [Batches](commits-in-batches.md) paid only with 30 workers, so try it again there. It is one `ExpectedInBatch` around each record |
| Each of a connection's records starts as soon as its own pages have come | Not built. They must run in order, and their answers leave together, so the last page decides anyway |
| Turns of 200 or 500 us, since a task now runs for 200 | 1.00 ± 0.07 and 1.00 ± 0.05 |
| SQL's bookkeeping once for a transaction | Not built. It is 11% of a profile without LTO, in a dozen checks of 0.3 to 1.5% each, and each has a rule that counts by the statement: timeouts, statistics, privileges and the schema |

We had guessed that warm sessions were the heart of it, and that the pipelined client would gain most from them. It gained nothing from warmth, and all from waiting less often.

## What stands in the way

- **With one in flight, the kernel.** A reply costs 8 to 10 us on loopback, a fifth of it to wake the client, and the kernel is 40% of the workers' time. Only a gateway removes that from the primary.
- **Second round trips.** Of 100 batches of 16, ten wait again because another transaction was fetching a slice of the same leaf, eight for the whole page of a leaf that must split, and seven for a scan's second leaf.
  All records behind wait too. The first is an effect of the small scale.
- **No part of the rest is large.** With 16 in flight, the statements' own work is 22% of the workers' time, the commit 9%, finding and asking for pages 15%, and the protocol 4%.
