# No wait at a Sync

## The problem

A client that kept 16 transactions in flight on one connection made the primary slower than one that kept one. At each Sync the
connection waited for the log, and sent, before it ran the next transaction. So it committed once in each round trip of the log, came back
to a cold session each time, and the pages that it had fetched ahead went cold too.

## What was chosen

At the end of a request the session takes a *receipt*: how far it has seen the log, and whether it has committed. The replies wait in
`DeferredAnswers` with that receipt, and with the session's [profile](session-profile.md) if the request has changed it. The connection runs on. The
worker's `AcknowledgementQueue` sends whatever is confirmed, in one message. A lone commit takes the same path, so there is only one.

A commit that has its place cannot be refused. So when a receipt cannot be confirmed, the connection ends with `08007` if any unanswered request has committed.
Otherwise each is refused, and the session goes back to the profile of the last answer. The `Gate` counts the receipts with commits, so that no caller can get this wrong.

## The options

These were reasoned about, and not measured.

| Option | Why not |
|---|---|
| Keep the replies in the buffer until the inbox is empty, which is three lines | A later request that waits for a lock would hold up earlier answers, and a client that needs one of them to release the lock would hang. A refusal would also lose the count of the Syncs |
| Refuse only the first, and run the others again from their messages | It needs their input and the state after each, repeats side effects, and makes a client wait four seconds for each |
| Run on only behind requests that end their transaction | BEGIN, INSERT and COMMIT as three simple queries would still wait once for each transaction |
| Refuse a BEGIN behind a refused request | Drivers take its success for granted. It keeps its reply, its block is failed, and the next statement gets the refusal |
| A task for each connection whose socket is full | It would need a stack for each client that does not read. The queue tries again every 100 ms instead |

## Measured

The commits before and after the change ran side by side on 12 cores of a busy machine, built without LTO and profile. Each had two workers, 32 MiB of cache, four memory nodes and
no standby, at scale 4096. `load_generator` ran flat out, in three turns of two seconds for each, in random order. The books balanced. These are medians, and are to be read as ratios.

| Connections | In flight on each | Transactions a second, before | After | The primary's CPU time for each, before | After |
|---|---|---|---|---|---|
| 512 | 1 | 44,400 | 43,100 | 50.7 us | 51.7 us |
| 32 | 16 | 36,700 | 53,100 | 54.0 us | 38.5 us |
| 12 | 40 | 26,700 | 48,800 | 72.3 us | 40.4 us |

So 16 in flight cost 0.71 of what they did, and 0.76 of what one in flight costs. That is less of a gain than a three-line prototype had shown, at 0.65.

One client alone first seemed to lose a seventh, at 1,240 a second against 1,450, with the same median. The two clusters had their files on a busy disk. With both in a tmpfs and
four turns each, one client did 2,130 against 2,160, and 64 clients did 39,400 against 39,700. Those differences are smaller than those between turns.
