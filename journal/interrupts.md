# How a long computation yields and stops

**In short.** Every long loop passes a preemption point, and the scheduler decides whether it yields and whether it must
stop. Short work goes first. The log's writer has a thread of its own, a primary gives up the log before it waits for its
sessions, and a watchdog ends a process whose worker never yields.

## Problem

`SELECT ltrim(repeat('a', 20000000), repeat('b', 20000000) || 'a')` would have run for hours without yielding. On the
worker that carried the log it caused a failover, and on another it stopped that worker's clients while `status` said
Healthy. A LIKE yielded but never looked for an interrupt, so a switchover waited for it for ever, with the lease still
held. Seven loops each counted their own rounds, and the functions, the planner and the codecs counted nothing, because
only code that had the `Execution` at hand could ask.

## When to yield

| Option | Why not, or why |
|---|---|
| Count steps | A step takes between 2 ns and half a second, so any count is too small or too large |
| Read the clock at every step | 20 ns, several times what most nodes of an expression cost |
| Charge each step by its bytes | Every caller must know its cost, and one wrong guess is a hole |
| A signal that switches stacks | A task could be stopped under a latch or inside `malloc` |
| Count 64 steps, then read the clock; a watchdog zeroes the count every 10 ms (kept) | Cheap steps cost a subtraction, dear ones are caught by the watchdog, and a simulation can go by the count alone |

The reason to stop belongs to the task (`InterruptScope`), so a codec needs no context. In SQL it is thrown as
`Interrupted`, which is no `SqlError`. Eight places try something and catch its error, and would have taken a timeout for
an answer. A commit runs in a scope that cannot be interrupted.

## What the fuzzer found

`test/timeouts/fuzzer.py` blows up about 180 forms of statement in one dimension each, and measures the CPU time that the
primary uses beyond the timeout. It was written after the preemption points, and still found the following.

| Finding | Answer |
|---|---|
| PostgreSQL's scanner is quadratic in a run of operator characters, such as `/*/*/*`. It set off the watchdog | The steps are counted beforehand, and too many are refused |
| Deparsing a CHECK of 160,000 constants was 1.2 s late | A stored expression has a limit |
| Parse, Bind and Execute each had the whole timeout, which made a statement up to 1.2 s late | They share one |

Reading found three more. A long parse could not be interrupted, and is now left to its thread. RE2 is linear in the text
times the pattern, so that product has a limit. A pipeline's keys were computed for prefetching before any timeout applied,
and that is now given up after 5 ms. After these, none of 2,531 statements with timeouts of up to 4 s was more than 0.4 s late.
On the old code, 10 of 113 were more than a second late.

LIKE is linear unless a `_` follows the first literals after a `%`. That case is known to need convolutions, so it stays
quadratic and can be interrupted.

## Short work first

A task that uses up two slices of 250 us without waiting is put aside, and from then on gets one slice of 50 us between
two turns. Our first version had slices of 250 us in the ordinary queue, where a payment waited for every report on its
worker. That was far worse than the old yield after 1,024 rows, which for cheap rows is much shorter: beside 30 reports
on 3 workers, the median of 5,000 transactions a second went from some 6 ms to 1.7 s.

With the queue for long work, on 2 workers beside 30 reports that count cheap rows, 3,000 transactions a second had a median
of 1.8 ms and a p99 of 13 ms. The old code, running at the same time on the same busy machine, had 4.3 and 15 ms.

A call into a library cannot be cut into slices, and each may come from another connection that has only just been
woken. 300 connections that each sent 12 KB of nested comments held up an UPDATE for 11 s on 3 workers of a busy machine,
and nothing noticed, since no single call was long. Now the scanner's steps count towards the 40 ms beyond which a parse
gets a thread. A parse of over 2 ms, and a large regular expression, are put aside before they begin, and a slice that runs
over earns short work a longer turn. With all three, the UPDATE took 0.5 s.

A task that waited often, such as a scan that misses, still counted as short work, and fetches and the cache knew no
priorities. [That has since changed](short-work-first.md), and the slice of long work is now 100 us.

## The log's thread

`spillway up` gives it a core beside those of the workers. All figures here are from a machine with two to three times
as many runnable threads as cores. Runs that took turns differed by a factor of four, so the builds ran at the same time,
each with two workers. These are medians of seven runs of 5 s.

| | The log on worker 0 | Its own thread | And short work first |
|---|---|---|---|
| Flat out: transactions a second | 11,059 | 10,301 | 10,766 |
| Flat out: p99, in ms | 21.6 | 22.3 | 22.9 |
| Flat out: the primary's CPU time for a commit, in us | 128 | 124 | 129 |
| At 10,000 a second: median, in ms | 7.4 | 7.5 | 6.0 |
| At 10,000 a second: p99, in ms | 45 | 82 | 64 |
| At 10,000 a second: the primary's CPU time for a commit, in us | 141 | 138 | 138 |

Where cores are free, the thread has a price. It answers sooner than a busy worker did, so batches are smaller, and it
sleeps and wakes for each. With one worker, in runs that took turns, the rate and the latency were the same within the
noise, but the primary's CPU time for a commit rose from 43 to 62 us flat out, and from 152 to 202 us at 8,000 a second.

**The standard rig has not been measured on an idle machine.** With its threads tied to cores that others kept busy, it ran
at a tenth of its usual rate. There the thread lost in each of six pairs of runs flat out, with medians of 17,900 against
24,700 transactions a second. In a second series it lost in three of six, with 46,200 against 52,700, while single runs lay
between 21,000 and 111,000. We guessed that a spinning thread on a shared core was to blame, but without the spinning the
median was 32,500.

## The watchdog

With the lease on a thread of its own, a stuck worker no longer causes a failover, so something else must. The limit is
10 s of the worker's CPU time, or 200 s under a sanitizer. Inserting, updating, indexing and deleting 1.5 million rows in
one transaction each never kept a lone worker from a `SELECT 1` for more than 0.03 s of CPU time. One look counts for at
most 0.1 s, in case a paused virtual machine charges its pause to a thread; that case was not tried.
