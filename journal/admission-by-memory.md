# Work begins only when it has the memory to end

## The problem

Below its own limit of 10,000 connections the primary ran out of memory, and sometimes committed nothing until the clients left. Independent tests found it with many workers, with pipelines through a gateway,
with one row held for 3 s, with a memory node paused for 1.5 s, and with 1,024 clients that mix payments and batches.

An idle connection takes 18 to 20 KiB, so 9,900 of them leave some 60 MiB of what a writer may have. A payment that sleeps halfway takes 12 to 24 KiB more, and nothing counted that before it began.
Stacks were granted for each worker, credit for each stream, and the `Turnstile` gives a sleeper's place away after 100 ms, so that in the end all are inside.

## The design

Each of four parts asks the budget before it grows. `Admission` (`pgwire/queries/admission.h`) is the owner for requests, and holds the worker's `Turnstile` and stacks.

| Who | What it does |
|---|---|
| `Admission` | Behind the `Turnstile`, a request runs if its user's share has 64 KiB for each that is under way, or else a fixed reserve. Otherwise it waits without a stack |
| `BatchLimiter` | A statement that has shown a long list of keys begins if the budget has 512 KiB for each batch that is under way |
| `trunk::Stream` | A session has 1 KiB of credit. More is reserved, and is taken back by a `Credit` that does not rise |
| `ConnectionLoop` | After a second of silence a connection frees its buffers. Each second a worker frees the stacks that it has not lent |

**It looks at the real budget, and keeps no second ledger.** Tasks of one worker run in turn, so a request has taken its stack and write set before the next is asked. The rule only has to cover what comes later,
and what other workers take meanwhile. It multiplies its own count by the number of workers, so a payment writes nothing shared. Below 96 MiB it reads the process's total and is done.

**There are three lines for each user on each worker,** with reserves of 6, 10 and 40 MiB, and 1 MiB more for each worker: for transactions that have begun, for new ones, and for new ones that want a row with 16 sleepers or more.
With one line, a payment that shares no row would stand behind 9,000 that wait for the same merchant. The third kind is known once a record's pages have come, since its `FetchRequest` has the names of its rows.
Such a record is dropped while it waits, and fetched again.

**Nothing can wait in a circle.** A line with nobody under way always moves. A session whose locks are wanted passes. An open transaction passes after 5 s, and a new one is refused at its `queue_timeout`.

## Options that were not built

| Option | Why not |
|---|---|
| Reserve the worst case at the login | 44 KiB for each of 10,000 is more than the budget |
| Reserve at BEGIN until COMMIT | 9,000 transactions that are open and idle fit today, and would no longer |
| Roll a sleeper back, and run it again later | Sequences, session locks and functions would see two attempts |
| Keep a sleeper's frames off its stack | Lock queues point into stacks |
| Credit only for what the gateway says that it has | A further round trip for every request above 1 KiB, however idle the primary |

## What we got wrong

All figures are single runs on five cores of a machine whose load was 70 to 180. So they show memory and errors, and say little of rates. The bound is 528 MiB with a cache of 16 MiB, and 576 with 64.

- The first version still gave 2,920 errors behind one row. A request that had taken a wide stack for a moment went on counting 8 KiB in the line, since an account gives back only 16 KiB at a time (MA4).
  And a record that waited for its stack no longer counted as under way, so the first line let in one after the other for ever.
- A stalled log needs no request to fill the memory. After 250 ms every connection with an unconfirmed answer wakes, and waits for the log on a stack. That wait is admitted like a request.
- We made new stacks only above a reserve of 18 MiB, since a connection's own costs less. With 32 workers nearly every request then found none: 82,213 shortages and 8,463 payments a second. With 8 MiB there were none, and 18,459 a second.
- **36 MiB were in no account.** A read that timed out formatted the peer's address, which takes 2.7 KiB of stack. So after its first payment each idle connection had three pages, and paid for two.
  We found it by reading the third page through `/proc/PID/mem`. With 32 workers and 9,000 clients behind one row the peak was 576 MiB before, and with 9,900 it was 530 after. Collecting the heaps each second came in the same step.
- A worker takes about 1 MiB beside the budget. With 64 workers and 9,900 sessions of a gateway the peak was 554 to 578 MiB. Charging that to the budget would have turned clients away, and a tighter gate would have left each worker one request.
  So workers beyond the sixteenth are paid for by the cache, or by half of the tail.
- We first stopped a batch where it shows its first long list. By then it holds 120 to 290 KiB, and 800 of those filled the budget as before: 593 of 1,024 clients failed without any limit, and 222 with that one.
  Stopping it at the beginning of a statement that has been a batch before left no error, and a budget of 172 MiB in place of 255.
- One burst of pipelines through a gateway passed, and a lasting load of them still collapsed: 9,900 clients of `load_generator` with 64 in flight got 478,212 errors, and the budget rose to 369 MiB.
  Those sessions have nine statements and take 24 KiB when idle, which leaves 2 KiB for each. But one that waits in line held 3 KiB or more without asking anybody: its next kilobyte of requests, its last replies, and a portal if a read had ended within a request.
  After the first error its block stays failed for as long as it has requests in flight, and freed nothing. We guessed wrong twice before we counted the heap's blocks by size.
  So while memory is short, credit is given only to a session that is reading, buffers go as soon as they are empty, a torn request waits for its rest, and failed blocks are trimmed too. A writer leaves 8 MiB to other users in place of 17.
  With all that 9,000 clients got no error, and 9,900 still collapsed. The last step was to keep 2 KiB free for each connection once 96 requests are under way, since stacks took that room first. Then 9,900 got 7 errors in 689,000 commits, at a peak of 578 MiB.
- **That last step was undone,** with its companion, which counted a sleeper's own stack as 24 KiB in place of 16. With both, only 5,541 of 9,000 direct clients could wait behind one ALTER TABLE, and their user's next statement got `53000`.
  0.5.0 serves 9,800 there. With only the 2 KiB, 8,841 of 9,800 got in, and without either all did. `test_the_primary_stays_while_9000_clients_wait_behind_one_alter` found it. Keeping the 2 KiB only for a gateway's sessions is left to try.

## What remains, and where the convoys should go

- 9,900 such sessions still collapse, and so do fewer with more statements. 64 workers have more holes in their heaps: with 16 in flight through a gateway they collapsed even with the step that was undone, with 49,000 errors and a peak of 653 MiB.
  The audit of `load_generator` then reported unequal sums in two runs. It reads each sum in a snapshot of its own while unresolved payments still commit. In a third run one statement found them equal afterwards.
  The remedy is a smaller idle session: its stack takes 8 KiB, and each prepared statement 0.4 KiB.
- The lines bound memory, and not the queue for a row. The third line is the place to admit fewer for the busiest row: it knows the row before the transaction has a stack or a lock, and only has to count by row in place of memory.
  Today it is shared by all contended rows, so one that is held keeps the payers of another waiting while memory is short. It is also not asked below 96 MiB.
- Only a lone prepared record has its rows known. A crowd of simple queries or deep pipelines behind one row gets no `53200`, but holds up its user's other transactions until the row is free, or they get `53000`.
- `BatchLimiter` counts batches and knows them by their statement, which is what a limit by the share of sleepers needs. Batches wait on a stack, so if several thousand clients are all in batches, those that run can still lack memory.
