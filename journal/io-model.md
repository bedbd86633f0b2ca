# The I/O model

**In short.** All code is written in blocking style, and runs in tasks that have stacks of their own. Each task is
pinned to a worker thread with one io_uring. So waiting costs a fraction of a microsecond, many transactions share each
message, and the same code runs in a simulation.

## The problem

A payment waits three or four times: for its client, for about two pages from memory nodes, and for the log. There are
up to 5,000 at once, and a few tens of microseconds of CPU for each. The first probes showed that a fetch sent by itself
costs 23 us of CPU whatever its size, so fetches of *different* transactions must share messages. And the same code must
run in a deterministic simulation.

## Options

Only the last was built.

- **A thread for each connection.** Every wait is a trip through the kernel's scheduler. We did measure that part:
  waking a task on a sleeping thread and being woken back costs 30 us of CPU, against 0.24 us within one thread (below).
- **Callbacks, or C++20 coroutines.** A page miss can happen at the bottom of any B+tree descent, under the SQL
  executor. Every function between would become a coroutine, with a frame allocated for each call, also on the paths
  that never wait.
- **Boost.Fiber or Asio as they are.** We would still have had to replace their clocks, sockets and scheduling for the
  simulation, and they have no "end of the turn" to batch at.
- **Stackful tasks on Boost.Context, each pinned to a worker that has one io_uring.** Code is written in blocking style.
  Pinning gives up work stealing, and in return a worker's own data needs no locks, and a task's requests, timer and
  completions never cross threads. One `Worker` class schedules both worlds, so the simulation runs the real wake-up,
  timer and cancellation code.

## What it costs

`build/io_bench`, one run, on a machine that other work kept full:

| | Time | CPU |
|---|---|---|
| Wake a task on the same worker and be woken back | 188 ns | 188 ns |
| The same with deadlines, beside 5,000 other timers | 239 ns | 239 ns |
| The same across workers, each asleep in between | 39 us | 30 us |
| Spawn a task and join it | 281 ns | 279 ns |
| Echo one message of 512 B over a channel | 24 us | 25 us |
| 16 of them in one turn, each | 2.2 us | 2.1 us |
| 256 of them in one turn, each | 1.0 us | 1.0 us |

So a deadline costs 25 ns, most of it reading the clock. That is because a timer is not removed when its wait ends. It
stays in the heap, and serves the task's next wait if that one ends later, as it nearly always does.

## Tuning the loop: no gain at the time

On the main job a quarter of the primary's CPU is wake-ups: 18% in waking the processes that read from its sockets, 6 to
10% in its own sleeping. The remedies below were built as one throwaway patch, not kept, whose settings could be changed
in the running cluster. That allowed rounds of 0.2 s for each setting in random order, and the median ratio within a
round. Scale 1024, 512 clients, slow storage.

| Against no change | 32 cores full of compilers (28 rounds) | Idle machine, 17 workers (13 rounds) |
|---|---|---|
| Busy workers nap for 100 us instead of being woken | 1.23 | 0.98 |
| Naps of 250 us | | 0.98 |
| Naps, Reno instead of BBR, and 300 us between log batches | | 1.01 |
| The same, with workers pinned to cores | | 1.07 |
| Memory nodes nap | 0.92 | |
| Spinning for 30 us before sleeping | 0.96 | |
| `SCHED_BATCH` | 0.98 | |
| Turns of 50 us, or of 1 ms, instead of 200 us | 0.96, 1.06 | |
| No change, transactions a second | 33,000 | 198,000 |

On the full machine the quartiles were about 0.2 either side, so only the first figure means anything, and it nearly got
naps adopted. On the idle one they save 3 us of the primary's 67, and give it back in latency. Pinning gains a little,
but would set two clusters on one machine, or a primary and its clients, against each other. The loop stayed as it was.

**Two of these verdicts were later overturned.** Once we had found that workers were waiting for cores, pinning them was
adopted for a cluster that has a machine to itself, and a pinned worker now spins through short waits
([cores.md](cores.md)). Naps were not adopted.

**What the experiment did find.** Four of the six runs on the idle machine ran at 74,000 to 90,000 with cores to spare,
and in those every delay cost far more than it should: sending to memory nodes every 800 us instead of every 400 us gave
50,000. Both rates are what the busiest merchant allows if each holder of its lock waits for one fetch.
[hot-rows.md](hot-rows.md) has the cure. The other settings' figures from those four runs are left out above, since they
measured the queue and not the loop.

## Details that were decided by reasoning

- **A wait that times out races with its wake.** Both take the task's address out of one atomic word, and only the
  winner makes the task ready. So there are no spurious wake-ups, and a queue can hand over a lock with the wake.
- **A task stays suspended until the kernel has let go of its buffer**, even after a timeout. Disk requests therefore
  have no deadline at all.
- **A simulated crash cuts the machine's I/O and then stops the program normally.** Dropping the stacks would be more
  faithful, but would leak, and hide real leaks from the sanitizer.
- **Rings are small** (128 requests), because they count as locked memory. An unprivileged user, with the usual 8 MiB,
  starts a cluster of 128 memory nodes in half a second.
- **Multishot receive and registered buffers were left out.** They tie a socket to one ring, and the profile showed
  nothing that they would remove: the kernel's share is wake-ups and TCP.

## What went wrong

- A test expected `flush()` to fail once the peer had closed. It succeeded: the kernel took the rest of the queue.
  Flushing promises only that much, and the test was wrong.
- Fuzzing the ports (526,000 inputs, 10 minutes) crashed nothing, but its output showed that any stranger could write a
  line to the log for each connection. Refusals are now logged once a second at most.
