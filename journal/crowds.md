# Ten thousand connections

**In short.** Connections wait on small stacks and work on borrowed ones, log in 512 at a time, and begin a transaction only when their worker has time for it.

The rig had 3 workers, 64 MiB of cache and scale 2048 or 16384, on 12 cores with its data in RAM. Its client kept seven prepared statements on each connection.
Rates moved by a tenth between runs, and fell as the ledger grew.

## Memory

Of 9,000 connections 6,682 got in, and 44% of their transactions failed with 53200. Logins were admitted at their small first size, and then all grew.

| Step | KiB counted for each connection |
|---|---|
| Before: 16 for the stack, the rest heap | 38 |
| Requests run on a stack from a pool, and the connection's own shrinks to two pages | 31, with the pool |
| Beyond 192 MiB, buffers are freed between transactions; the inbox begins at 1 KiB | 20 |

9,990 connections then took 197 MiB of the budget, and the primary 489 of its 576 MiB, with no error. Each is counted with 20 KiB from its login. Calling `madvise` on idle stacks was
rejected, since in a crowd every connection is idle between any two payments. Raising the budget was too: the measured remainder of the process leaves no room for that.
We were wrong to expect that freeing would show by itself. An account gives back only 16 KiB at a time, and now has to be told to settle.

With TLS a connection takes 16 KiB more, so only 6,830 got in, with the primary at 522 MiB. That would need memory from the cache, or keys without OpenSSL's session.

## Logins

An evicted login keeps its memory until its task runs, which is behind all others. So each newcomer saw no room and evicted one more, until none lived long enough to finish.
Now newcomers wait while logins succeed, and evict only when none has for 30 ms. Leaving them in the kernel's queue, which holds 4,096, made 1,679 of 9,990 time out, so they are accepted
at once and wait without a task. All of 9,000 were then in after 2 and 3 s, in two storms.

## Overload

A transaction that was sent statement by statement gave up its place at the turnstile after BEGIN, and anybody passed after 100 ms. So 4,000 ran at once, held hot rows over slow round trips, and
timed each other out. Now a transaction keeps its place, and places are added only while the worker's ready queue is short.

| One run each, 2 client threads | Before | With the stacks and the turnstile |
|---|---|---|
| 256 clients, statement by statement | 34,300 | 35,000 |
| 4,000 at three times that | 23,900 | 32,000 |
| The same with a timeout of 100 ms | 9,500 | 28,000 |
| 512 clients with pipelines | 55,100 | 66,500 |
| 5,000 of them, and their p99 | 42,500; 404 ms | 56,300; 110 ms |

With 4 client threads, taking turns, the overload kept only 62 to 79%, with or without a timeout. We guessed that it lacked places, and it had too many: the hottest merchant's
lock bounds the rate, and is held for a round trip that each open transaction lengthens.

| Places | Delay at which a worker is busy | Rate kept under overload, with a timeout of 100 ms |
|---|---|---|
| 128 | 500 us | 72%, 62%, 79%, 74% |
| 192 | 100 us | 65% |
| 80 | 0: none is added | 85%, 83% |
| 48 | 100 us | 85%, 98% |
| **128, of which such a transaction takes three** | 150 us | 85%, 91% |

5,000 clients with pipelines kept 99% and 102% of the rate of 512 while that was about 66,000 a second. After other changes had raised it to 88,000 they kept only 73% and 82%, in the
run of the last row. The cause of that gap was not found.

Six later runs of the overload with the timeout kept 80%, 70%, 81%, 90%, 74% and 85%. Their goodput was steady, at 27,000 to 31,000, and the rate of 256 clients moved between 31,000 and 40,000.

Six runs on a later version, with the same turnstile and 12 cores to themselves, kept 98%, 87%, 89%, 97%, 96% and 92%, with no error. The third and fifth had 2 client threads like the first two, and the others 4.
A commit took 137 to 143 us of the primary's CPU time under overload, and 131 to 138 with 256 clients. We did not find out whether the quieter cores or a change elsewhere closed the gap.
In the same session 5,000 clients with pipelines did 57,500 a second, between runs of 512 that did 62,600 and 73,400. All of 9,000 were logged in within 3 s, and so were 9,988.

Refusing those who have waited for longer than their timeout was not built. A refusal costs a round trip of the worker's time, and a wait costs none.

## Queues

With 512 workers on `SKIP LOCKED`, a statement that fell behind walked over rows that the others deleted faster than it could find them gone. Restarting it with a new snapshot
would repeat its side effects. Instead, after 16 useless rows it looks up the next key that still exists, and goes on from there in its own snapshot. In two runs of 15 s before, dozens of statements
were still running after 19 s and some ran out of memory. In two runs after, the longest took 0.4 s, at the same rate. A sort or a join beneath the lock still visits every row.
