# Why did a crowd of batches collapse, and what do other ledgers still wait for?

**A batch that waits for a row keeps hundreds of others locked, so beyond some number of batches each further one lowers the rate. The surplus now waits before its first lock.**

## The problem

A ledger that mixes single payments with batches of many cold rows fell from 23,000 a second with 256 clients to under 5,000 with 1,024. Our own `wages` had hidden that, since the benchmark gave it 64 clients at most.
Without that cap, and in the new `dividends`, we saw the same fall. Clients also got "out of memory". Flat out, nearly all clients end up inside a batch, since those take longest.

Three guards had each let them through. The `Turnstile` admits everybody who has waited 100 ms. The `BatchLimiter` frees a place whenever its holder sleeps for a lock, and so admits more just when too many are inside.
And a batch that had slept lost its fetched rows, and fetched them again under its locks: 53 fetches a transaction instead of 23.

## Options

| Option | Outcome |
|---|---|
| Fewer places in the `Turnstile` while many wait for locks | Not built. Single payments would queue with the batches, and one idle holder of a hot row would shut everybody out |
| A batch takes all locks of a list at once, or waits with none | Not built. It does nothing for a batch of many statements, or for the memory of a thousand that have begun |
| Limit a transaction once it has shown a long list | Kept for unknown kinds. By then it may hold the payer's row, and a loop never shows a list |
| **Know a batch by its first locking statement, and limit those by the share that waits** | Built (`txn/engine/contention_limiter.h`) |

The last is the usual load control for locking, but only for batches. With busy cores, the rate hardly depends on the share that it aims for: `dividends` did 14,900, 15,300 and 15,000 a second at 0.25, 0.4 and 0.6.

We first chose 0.4, and a test that passed without the limiter showed that to be wrong. In the simulation, computing is free and nothing is lost during a wait, so a crowd costs almost nothing and a limit can only lose.
With 300 slow clients it posted 1,240 batches without a limit, and 860, 1,151, 1,182 and 1,251 at shares of 0.4, 0.6, 0.7 and 0.8. A machine with idle cores is nearer to that, so the share is now 0.7.

## What each change gained

All figures are single runs of 2 to 4 s, at scale 2048 with four memory nodes and files in a tmpfs, on 12 cores of an EPYC VM. Its other 20 cores were compiling, and runs of like code differed by up to a factor of two over the day.
So compare only within a row. These were switched in one running cluster, built without LTO and profile.

| Change | Load | Before | After |
|---|---|---|---|
| Admission of batches | `dividends`, 1,024 clients, a second | 5,700, and errors | 15,300 |
| | Its p99, s | 3.2 | 1.3 |
| | `wages`, 1,024 clients, a second | 17,600, and errors | 38,400, which flatters: batches were still gathering in the line |
| A list fetches 512 rows before it locks, also for FOR UPDATE, and later statements find them | `dividends`, 64 clients, a second | 14,100; 14,500 | 16,400; 16,200 |
| | Its p99, ms | 89; 74 | 33; 31 |
| | Its median, which is a single payment's, ms | 1.4; 1.5 | 2.7; 2.6 |
| An index scan fetches 512 rows at a time, past the cache | `reconcile-range`, one client, ms | 15.8 | 9.7 |
| | Eight clients, a second | 196 | 255 |
| A function fetches for branches, variables and loops | Round trips of a loop over 60 cold rows, in the simulation | One for each row, by reasoning | 2 |

## Tried, and not kept

| Change, for `reconcile-range` with one client | ms |
|---|---|
| 512 rows at a time, through the cache | 12.2. With eight clients the rate fell to 155 |
| Past the cache, and sorted | 11.5. A leaf seldom has two of the rows, so the order saves nothing |
| 4,096 rows, past the cache and sorted | 12.5 |
| 4,096 rows, sorted, through the cache | 95. They push each other out |

We had expected large sorted batches to be the cure. The cost is some 2.5 us of the primary for each row that comes from a memory node, whatever their order.

## Statement by statement

The p99 of `interactive` had been twice that of 0.4.0 in two runs, and we suspected that a slice is now given up before its transaction commits. Misses of such pages did rise, from at most 0.3% of transactions to between 0.25 and 0.65%.
But the p99 was 385 to 580 ms in six runs, against 440 to 780 for 0.4.0 in six between them. On so busy a machine the queue for the busiest merchant decides it, so this neither shows a regression nor rules out a small one.

In a profile, the kernel had 57% of the primary, of which sending was 39 points. Running the statements took 16%, and asking for pages 7%. Constants in the text cost 6% of the rate. So a cheaper open transaction has little to gain, and we changed nothing.

## Where it stood on 12 cores

The systems ran one after the other, each on freshly loaded data. 0.4.0 had its profile and LTO, and the two later builds had neither. PostgreSQL 15 had all data in RAM and 64 clients.

| A second, at a busier time. *After* still had the share of 0.4 | 0.4.0, 256 clients | Before, 256 | After, 256 | After, 1,024 | PostgreSQL |
|---|---|---|---|---|---|
| `wages` | 16,500 | 12,700 | 17,000 | 18,500, which still flatters | 8,500 |
| `dividends` | 6,200 | 5,400 | 10,200 | 8,000 | 7,100 |
| `bonuses`, a function with a loop | 16,700 | 16,700 | 29,400 | 38,800 | 16,900 |
| Its p99, ms | 583 | 559 | 28 | 270 | 17 |

| `dividends` at a quieter time, a second and p99 in ms | 64 clients | 256 | 1,024 |
|---|---|---|---|
| 0.4.0 | | 11,700; 868 | 1,500; 9,149 |
| After, with a share of 0.4 | 11,300; 50 | 13,700; 337 | 9,900 and 11,400; 2,142 and 2,136 |
| **After, with 0.7** | 16,600; 29 | 13,900; 367 | 12,800 and 15,600; 1,621 and 1,294 |
| PostgreSQL | 14,800; 74 | | |

| `reconcile-range`, of 4,000 rows | 0.4.0 | Before | After | PostgreSQL |
|---|---|---|---|---|
| One client, ms | 20.5 | 14.1 | 9.1 | Not run |
| Eight clients, ms | 68 | 36 | 26 | 9.8 |

So the collapse is gone, but three times PostgreSQL's rate was missed on all three ledgers, and so was its time for a reconciliation. A crowd keeps 77 to 94% of the best rate, where the aim was 90%.

## Ranges and lookups side by side

A statement that checks a balance against two secondary indexes asked for both leaves at once, but then waited for the rows of one, and only after that for those of the other. The subqueries and joins of a single row had no lookahead at all.
`sql/executor/operators/side_by_side.h` now fetches those together. The unique indexes and parents of an INSERT were already among its plan's hints.

| Round trips, in the simulation | Before | After |
|---|---|---|
| Two ranges by parameters: subqueries, an OR, or a UNION | 3 | 2 |
| Two ranges by the columns of one row | 5 | 3 |

| A second, `reconcile` and `either-side`, in single runs of 2 or 3 s | Before | After |
|---|---|---|
| 8 clients, on 12 cores at scale 2048 | 16,600 and 15,500 | 19,200 and 18,400 |
| 256 clients, on 32 cores at scale 1024 | 137,100 and 127,100 | 130,700 and 122,000 |
| Bytes from and to memory nodes for each of those | 1,830 and 1,610 | 2,880 and 2,440 |

So it is a trade. A statement that has room is a sixth faster, and a primary that does nothing else loses 4 to 5%. We kept it, since each saved round trip is worth more over a real network, and payments are not affected.
We guessed twice why more bytes move, and were wrong both times. Reading the entries without a cursor, so that their leaf does not look hot (`txn/api/glimpse.h`), saved a tenth of them for `either-side` and none for `reconcile`. It stays, since it also works under SERIALIZABLE.
Not asking again for rows that had come past the cache saved too little to keep. With 8 clients the bytes grow by only a sixth. So our third guess, which is untested, is that crowds meet in the few leaves of a small index, whose slices now wait longer for their scan.

## On 32 cores

`bench/workloads/compare --seconds 2 --pause 3 --postgres-clients 64` ran once on a quiet 32-core EPYC VM, at scale 1024, with the files on its disk. Both releases had LTO and their profiles. Every audit balanced.
Each release has the better of 256 and 1,024 clients, and `multi-row-batch` an eighth of those. PostgreSQL had all data in RAM, but was tried only with 64 clients, and syncs the same disk. More clients might share its syncs better, so the ratios may flatter us.
Runs of 2 s are too short for a p99 near saturation, as PostgreSQL's worst figures show, and for the line of batches to settle.

| Ledger | PostgreSQL, a second | 0.4.0 | Now | Its clients | Times PostgreSQL | Times 0.4.0 | With four times the clients | PostgreSQL's p99 at 80% of its rate, ms | Ours at that rate |
|---|---|---|---|---|---|---|---|---|---|
| `pay` | 25,700 | 230,100 | 295,500 | 1,024 | 11.5 | 1.28 | 104% | 9.64 | 1.89 |
| `interactive` | 19,600 | 92,400 | 96,600 | 1,024 | 4.9 | 1.05 | 64% | 6.83 | 2.52 |
| `unprepared` | 20,600 | 89,600 | 92,200 | 256 | 4.5 | 1.03 | 99% | 7.37 | 2.24 |
| `multi-row-batch` | 1,770 | 5,800 | 7,430 | 128 | 4.2 | 1.28 | 98% | 16.9 | 7.81 |
| `transfer` | 27,900 | 97,900 | 97,600 | 256 | 3.5 | 1.00 | 44% | 145 | 2.25 |
| `checked-transfer` | 23,800 | 86,000 | 102,900 | 1,024 | 4.3 | 1.20 | 71% | 13.8 | 2.99 |
| `reconcile` | 166,600 | 124,000 | 126,100 | 1,024 | 0.8 | 1.02 | 86% | 400 | 792 |
| `rush-hour` | 47,400 | 329,300 | 373,800 | 1,024 | 7.9 | 1.14 | 84% | 8.04 | 1.79 |
| `settlements` | 40,800 | 289,900 | 317,500 | 1,024 | 7.8 | 1.09 | 55% | 7.51 | 1.85 |
| `wages` | 20,500 | 63,300 | 72,000 | 1,024 | 3.5 | 1.14 | Errors | 13.1 | 3.54 |
| `dividends` | 19,300 | 27,300 | 44,500 | 256 | 2.3 | 1.63 | 89% | 344 | 6.34 |
| `bonuses` | 34,500 | 88,800 | 170,300 | 1,024 | 4.9 | 1.92 | Errors | 87.7 | 2.97 |
| `bank-orders` | 18,700 | 83,600 | 76,900 | 1,024 | 4.1 | 0.92 | 68% | 14.2 | 4.4 |
| `amendments` | 44,000 | 374,900 | 348,600 | 1,024 | 7.9 | 0.93 | 105% | 10.6 | 2.66 |
| `tpcb-like` | 18,800 | 79,300 | 77,700 | 256 | 4.1 | 0.98 | 98% | 28.3 | 2.3 |

| `reconcile-range`, median in ms | PostgreSQL | 0.4.0 | Now |
|---|---|---|---|
| One client | 8.4 | 37.3 | 20.5 |
| Eight clients | 7.4 | 89.5 | 35.8 |

| `interactive`, a second | Direct | Through a gateway | Share |
|---|---|---|---|
| 256 clients | 86,500 | 51,500 | 60% |
| 1,024 clients | 100,000 | 46,300 | 46% |

| Aim | Outcome |
|---|---|
| Three times PostgreSQL | Met by 13 of 15. `dividends` and `reconcile`, which only reads, miss it |
| 1.4 times 0.4.0, as a geometric mean | Missed: 1.15 |
| 90% of the rate with four times the clients | Met by 5 of 15. With 4,096 clients, batches of `wages` and `bonuses` got `53200`. 0.4.0 got that in `wages` with 1,024, and its `dividends` fell to 6,200 |
| No worse a p99 than PostgreSQL | Met, at under half of it, by all but `reconcile`, which cannot keep that rate |
| 90% through a gateway | Missed |
| PostgreSQL's time for a reconciliation | Missed, by 2.4 and 4.9 times |

`tpcb-like` and the p99 of `interactive` are level with 0.4.0 here: the latter was 6.7 ms against 5.9 with 256 clients, and 262 against 234 with 1,024.
`transfer` falls under a crowd in both releases, to 27,000 in 0.4.0 and to 43,200 now. The next section has the cause, which was mended after this table.

## A crowd on ascending keys

`transfer` has a serial key and an index on the time. In a profile of its collapse the workers were half idle, each commit was planned twice, and splits were queueing for frames.
All commits find the last leaf full at once. Each then claimed a page and reserved frames, only to see that another had split the leaf. A thousand of them exhaust the budget of frames, whose line serves one task at a time, and by then the next leaf is full.
Now the first announces its split, and the others wait up to 50 ms for it, with nothing reserved, and look again (`btree/structure/splitter.cc`).

| `transfer` on 12 cores at scale 2048, in runs of 2 s on one load each | Without | With |
|---|---|---|
| 1,024 clients, a second | 45,400; 82,800; 10,700 | 82,800; 85,500; 79,800 |
| Their p99, ms | 277; 31; 339 | 32; 31; 32 |
| 3,000 clients, a second | 80,500 | 96,300 |

So the collapse comes and goes, but did not come in these runs with the change, nor in three others. It has not been run on 32 cores.

## What stands in the way

- **A row from a memory node.** A payment in a batch has two, and no function of ours has over 1.3% of a profile. With the memory nodes and three stores on the same 12 cores, ledgers of batches reach one to two times the rate of PostgreSQL in RAM.
- **The p99 flat out** is that of a batch in the line: the number of clients, divided by the rate of batches.
- **An index scan is one task.** Helpers cannot fetch, so a long reconciliation does not use other workers.
- **Wide values** [fetch a third less now](long-columns.md#later-long-values-that-come-and-go). Replacing a body that does not compress still logs the old one too.
