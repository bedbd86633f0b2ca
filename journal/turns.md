# What does a worker do in one turn?

Turns have [since been cut to 300 us](time-on-one-machine.md#later-the-memory-nodes-cores).

**In short.** A worker that is behind takes turns of up to 1 ms, not 200 us, which saves a tenth of the primary's CPU time. Its
tasks pass a stage together in a `TurnBatch`. Descents in step and multishot receives gained nothing that we could measure.

## The problem

A profile of `b691af1` showed 40 us for a payment, against 11 for a model with the same sockets, fetches and log. The model took
all of a turn's payments through each stage together. So its cache misses overlapped, and each message served many payments.

## How it was measured

The machine was a 32-core EPYC VM with a load of 50 to 130 from compilers on its other cores, so whole runs differed by a third.
Instead, temporary switches in one running program were flipped every 85 ms, in random order, 71 times each. The primary had two
saturated workers, scale 4096 and its data in tmpfs, and the load generator had 512 clients. A figure is the median change in the
primary's CPU time for a transaction, which was 55 to 65 us. Its 95% interval is about 3 points each way.

| Change, each by itself | First run | Second run | Third run | Kept |
|---|---|---|---|---|
| Turns of 600 us | -6% | | | |
| Turns of 1 ms | | -10% | -12% | Yes |
| Turns of 2 ms | -12% | -12% | -12% | |
| Collecting all completions before a turn, with turns of 200 us | | | +1% | |
| The same with turns of 1 ms | | | -4% | Yes |
| Descents in step, under one announcement | -2% | -1% | +1% | Yes |
| Joining a `TurnBatch` for them | +1% | -2% | | Yes |
| Multishot receives | -2% | -2% | 0% | Yes |
| Preloading the tasks that completions wake | +3% | 0% | 0% | No; it is in `bf08e609` |
| Sending short replies by a plain system call, with no task switch | +4% | | | No |

## Why

**Messages cost most.** Half of the primary's time was in the kernel, and a third of that in waking the processes that it sends
to, which in a VM takes an exit to the host. A turn sends at most one message to each memory node, so longer turns send fewer. Only
a worker with a queue has such turns, and its payments would have waited as long in that queue. Beside long work a turn still
ends after 200 us, so that such work keeps its quarter.

**The kernel cut the turns too.** Since Linux 6.13, one call finishes only about 20 deferred requests. The first attempt to collect
the rest changed nothing, since it missed the call by which an idle worker sleeps.

**A batch is a list of sleeping tasks.** The alternative was a second executor for statements by key, with every rule written twice.
A batch runs when nothing else is ready, so stages follow each other within a turn. It costs one more task switch for each
payment. Commits do not join one, since they would sleep with their row locks.

**Inner nodes are read under one announcement, not by version.** A reader that checks a version afterwards may meanwhile follow
offsets in a page that is being rewritten, and ThreadSanitizer could no longer check the pool. The latch already let a reader announce
itself in a line of its own thread. Now one announcement covers all inner nodes of up to 48 descents, and a split waits for it.
We guessed 2 us for descents in step. At this scale the inner nodes take under 1 MiB and stay in the processor's cache, so there were few
misses to overlap. They are kept for ledgers whose inner nodes do not fit, where the gain has not been measured.

**Multishot receives** leave bytes in the ring's buffers until they are read. Copying them out at once was simpler, but then a
flood from each of 10,000 clients could take gigabytes.

## Where the time goes now

This is `eb6f4fd1`, with the changes to all layers: four saturated workers, scale 4096 in tmpfs, 512 clients of the load generator,
and `perf` running. The machine's other cores were compiling, which made every cache miss and wake dearer. Two runs each:

| | Transactions a second | The primary's CPU time, us |
|---|---|---|
| `b691af1` | 63,000 and 87,000 | 68 and 51 |
| Now | 107,000 and 112,000 | 40 and 38 |
| Now, with `up --tls` | 78,000 and 83,000 | 55 and 52 |

So the time fell by a third, and not by half. TLS runs at 74% of the plain rate, short of the 85% that we aimed at. The 38 us divide like this.

| | us |
|---|---|
| Kernel: sending, which on loopback includes the receiver's TCP | 9.2 |
| Kernel: waking the receivers | 3.0 |
| Kernel: receiving; the rest | 1.8; 1.6 |
| The log's thread, with its kernel time | 3.7 |
| Protocol; SQL | 3.1; 3.4 |
| Transactions and the log's tail | 3.7 |
| B+tree and pages | 2.4 |
| Pool and links | 3.8 |
| Scheduler, sockets and the rest | 2.6 |

The workers' time in the kernel is 41% of the whole, and no layer of ours has over a tenth. Each client needs a reply of its own, so
only one that sends several payments at once can save much of that.
