# Why did a fetch take three times its round trip?

**It waited in the queue of the worker that has its link, three times over. Links now go before that worker's clients, and so do the acknowledgements.
Together with a slower beat that gives clients that pipeline a fifth more on 12 cores. On the standard rig it gains nothing that we could measure.**

## The problem

On 32 quiet cores, 256 connections with 16 transactions in flight left nine cores idle, and the workers spun for 30% of their time
([the table](time-on-one-machine.md)). A batch waited 2.8 ms for its pages, though a memory node served a request in 0.14 ms.

A link has three tasks: one that keeps the beat, the channel's writer, and the receiver. Each went to the back of its worker's queue when it woke, and the first two then waited for the
end of the turn. That cost little while a task ran for 20 us. A connection that pipelines runs for 250 us, and the answers to one beat make all of them ready together.
A batch also waits for the slowest of 16 links, so for the worker with the longest queue.

## Options

Temporary switches were flipped in one running cluster, 12 times each in random order. It had 12 cores of an EPYC VM whose other 20 were busy, five workers, and scale 1024 in memory-backed files.
A range is twice the standard error. The first series had these results, as changes in the rate.

| Each with those above it | 90 connections, 16 in flight | A batch's wait, ms | pgbench, 512 clients |
|---|---|---|---|
| Before | 190,000 | 3.2 | 125,000 |
| The link's own two tasks go first, also when a timer wakes them | +11% ± 8 | 3.0 | -8% ± 9 |
| So does the channel's writer, which sends at once | +12% ± 7 | 2.7 | -7% ± 6 |
| The link does not wait for the end of the turn | +15% ± 7 | 2.6 | -5% ± 8 |
| Turns of 200 us | +15% ± 8 | 2.1 | -16% ± 9 |
| Acknowledgements go first | +16% ± 5 | 2.2 | -19% ± 9 |
| A link waits twice as long between messages | +30% ± 6 | 2.0 | 0% ± 6 |

**By itself, the haste hurt pgbench.** A link sends once in a round trip, so shorter round trips meant more messages, and the memory nodes took 17 us for a transaction, not 11.
The time in the worker's queue had been a brake that nobody had designed. A second series took the parts singly.

| | 16 in flight | pgbench, 512 clients | pgbench, 32 clients |
|---|---|---|---|
| Only the acknowledgements go first | +9% ± 7 | +3% ± 12 | -7% ± 6 |
| Only twice the wait | -2% ± 7 | +4% ± 7 | -4% ± 12 |
| **All go first, with twice the wait, and turns of 1 ms as before** | +19% ± 9 | +7% ± 9 | -8% ± 10 |
| The same with turns of 400 us | +19% ± 5 | +14% ± 16 | -8% ± 11 |
| The same with turns of 200 us | +18% ± 9 | 0% ± 12 | -6% ± 10 |
| Three times the wait, and turns of 200 us | +18% ± 8 | +16% ± 20 | -13% ± 6 |
| The same, with each link on a beat of its own | +20% ± 6 | +4% ± 14 | -9% ± 8 |

Few clients lose by a longer wait. So the extra wait grows with the square of the round trip, up to 0.6 ms: it is 0.02 ms at the round trip of an idle machine, which is 0.1 ms.
In that form a third series gave +22% ± 10 with 16 in flight.

On 32 cores, the old way differed from the new by -1% ± 9, +2% ± 9 and +2% ± 8 with 14, 17 and 20 workers. With pgbench it differed by +5% ± 12 and +3% ± 6, and with 64 clients by +4% ± 9 and +3% ± 5.
So a loss of a few percent is not ruled out there. That rig is [bound by its disk and by the memory nodes' cores](time-on-one-machine.md#what-stands-in-the-way).

A thread for the links alone would need no haste. It was [tried before](what-bounded-the-rig.md), and scans want their links on many cores.

## Wrong guesses

- That the turns were too long. Their length changed nothing once the links went first.
- That the gain would carry over to 32 cores.
