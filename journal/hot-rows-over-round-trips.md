# Hot rows in transactions that are sent one statement at a time

**In short.** A client that sends one statement at a time held a hot row's lock while its UPDATE's reply waited for the
log. The reply now leaves at once if the durable version of the row would have given the same one.

## Problem

Sent without a pipeline, payments ran at 10,500 a second, and PostgreSQL at 28,500 (scale 1024, one run each). CPU could
not be the reason, since pipelined ones ran several times faster.

Locks are [released when a commit has its place in the log](early-lock-release.md), so the next payer gets the busiest
merchant's row at once. But it has now read a version that is not durable, and by R5 its `UPDATE 1` had to wait for the
log. Only then could the client send COMMIT, and all that while it held the lock. So the early release bought nothing:
the row took one transaction for each write to the log, and that merchant gets 2 to 3% of all payments.

## Options

| Option | |
|---|---|
| Never wait before an answer inside a transaction | Breaks R5. A debit may pass its CHECK only thanks to a credit that a crash takes back. Not built |
| Wait before taking the lock | The row changes again during the wait. Not built |
| Defer the update to the commit, as an increment | The UPDATE could no longer report its own error, so it would not mean what it does in PostgreSQL. Not built |
| **Try the update on the durable version too** | Chosen |

If the statement succeeds on both versions, `UPDATE 1` is the answer that the durable data alone would have given. It
tells the client nothing about the undurable commit, so it may leave at once. This is done only where one row decides
the answer: the row is named by its primary key, no indexed column changes, nothing is volatile and nothing is returned.
An error always waits.

The row that was written does derive from the undurable one. So the wait is only put off: the next statement's reply
waits for the log, and the commit follows the other one there. Putting it off twice would be wrong, since the durable
version knows nothing of the transaction's own first change. A pipeline skips all this, because it waits only once
anyway.

With the verdict on the durable row ignored on purpose, `EarlyAnswer.AnAnswerThatACrashCouldMakeWrongWaitsForTheLog`
fails in three of its seven cases; the other four never get that far.

## Measured

`bench/main_job/run --workloads interactive unprepared --scale 1024 --seconds 10`, on a 32-core VM that other work kept
at a load of 22 to 31. The spread is wide, and the last figure shows no gain at all; read it as a direction.

| Payments a second | Interactive, prepared | Interactive, as text |
|---|---|---|
| PostgreSQL | 28,500 | 20,500 |
| Before (`eea04a2`), two runs | 10,500 and 20,200 | 21,000 and 16,300 |
| After (`abc1409`), two runs | 44,500 and 30,000 | 50,700 and 16,400 |

The second evaluation is 1.7% of the primary's CPU. What remains is in the nature of the workload: the lock is held for
one round trip to the client, and with 512 clients most of a payment's time is spent queueing for it.

Later, at `26fbcbe`, on the standard rig with seven of the 32 cores otherwise busy, one run of 10 s each: 154,000 a
second prepared and 140,000 as text. PostgreSQL was not run beside it; the [README](../README.md#speed) has later
figures for both.
