# What do flat lists, and one queue for a worker's answers, gain?

**In short.** A statement by key is a flat list of operations, a pipeline uses no portal, and one task acknowledges all of a worker's commits.
Together they save about 2% of the workers' time, which our measurements can barely tell from nothing. We had hoped for 18%.

## Problem

A payment that was written by hand against `Transaction` had once taken 18% less CPU than one in SQL. That was before
[pipelines ran in one step](pipelines-in-one-step.md). A profile of `953b75c1` with two workers, traced to source lines, left less:

| | Share of the workers' samples |
|---|---|
| The kernel | 46% |
| SQL, with the fifth of transactions that are queries | 8.6% |
| Of that, INSERT, UPDATE, their writer and the row format | 1.1% |
| The protocol | 5.5% |
| Tasks and sockets | 5.6% |
| Preloading | 4.4% |

The dearest lines above the engine were all first touches after a wait. A payment's task was resumed up to six times: on arrival, at the turnstile, after its descents, for its pages,
when its commit was durable, and when its reply had been sent.

## What was built

- **Lists** (`sql/executor/operation_list.h`) serve single-row INSERT, and SELECT, UPDATE and DELETE by a primary or unique key, however they are sent. A change of numbers patches the stored row.
  Statements with triggers, functions or partitions, upserts and aggregates keep their operators.
- **No portal.** A pipeline's statements run in a `Run` on the borrowed stack. A portal is made only if the client could still ask for it.
- **Less preloading on arrival.** Most of the session is needed only after the pages have come.
- **The acknowledgement queue** (`pgwire/queries/acknowledgement_queue.h`) removes the last two of those resumptions. The stack and the place at the turnstile are free before the commit is durable.

## What each gained by itself

Temporary switches were flipped in one running program, in random order. *The rig* is a 32-core EPYC at scale 1024 with 14 workers and 1,792 clients, and 30 turns of 80 ms for each switch.
*Two workers* had 512 clients, on 12 cores of a busy machine, and 97 turns of 25 ms. The figures are the medians of the change in the workers' time for a transaction. On the rig that includes spinning.
The quartiles lay 5 to 12 points to either side, so **each figure is only a hint**. The compiler's profile was out of date for the changed functions.

| Switched off | The rig | Two workers |
|---|---|---|
| Lists | +2.6% | +1.6% |
| No portal | +2.6% | +4.7% |
| Less preloading | +1.1% | 0% |
| The acknowledgement queue | +2.7% | +0.9% |
| All four | +1.9% | +1.5% |

The parts do not add up, which shows the noise. Statement by statement, the four together changed the rate by under 2% with eight threads of pgbench. With twelve, which is more than the free cores, they cost 4%.

## Tried, and not kept

| | Found |
|---|---|
| Sending every last reply by `send`, without the ring | +5.5% on the rig. With two workers it cost pgbench 9% more, probably by waking it more often |
| The same only after an UPDATE of a hot row, and putting that client's COMMIT first | No change in the rate, statement by statement |
| No reading of the clock after a statement | -1.7% and 0%. `pg_stat_statements` would lose its times |
| No check of the stack's depth | +2.3% and -2.1% |
| Reno for BBR | +3.2% |
| 80 places at the turnstile | +1.0% |
| 12 workers and 11 threads of pgbench | 286,000 to 298,000 a second, where 14 and 9 gave 257,000 to 308,000 |
| 10 and 13 | 240,000 to 259,000 |
| Two more threads of pgbench than free cores | A fifth less |
| Pinning pgbench; memory nodes free among their cores | Within the noise |

## Where that leaves us

These are single runs of 3 to 36 s on that rig, without the time for logging in. The books balanced.

| | Clients | A second |
|---|---|---|
| `b691af1` | 512 | 182,000 |
| With these changes | 1,280 | 308,000 and 321,000 |
| | 1,792 | 257,000 to 282,000 |
| | 5,000 | 298,000 |
| `b691af1`, statement by statement | 256; 512 | 83,000; 80,000 |
| With these changes | 256; 512 | 105,000; 110,000 |

With only two workers, 5,000 clients did 39,000 a second while `perf` ran, and 512 did 76,000 without it. The shares of preloading and of resuming tasks grew most, so their state had probably left the last cache too.

The workers' samples on the rig are 33% kernel, about 11% spinning, 10% SQL, 7% pool, 6% transactions, 6% pages, 6% tasks, 5% preloading, 4% protocol and 3% trees. pgbench used 8 of its 9 cores.
So neither side is quite saturated, and we did not find what makes both wait. Statement by statement, pgbench's eight threads are saturated at 70 us for a payment, and half of the workers' time is in the kernel.
No change to the executor can raise that rate.
