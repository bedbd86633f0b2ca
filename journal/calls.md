# What should a call be?

**A short form of the client's own bytes, which the primary expands and runs as a [record](records.md).** No rule knows of calls.

## The problem

Between machines the bytes and packets on the primary's link bound the rate. On one machine pgbench was slower through a gateway than directly.

## How it was measured

All nodes and pgbench shared 12 cores of an EPYC VM, built without LTO and profile, at scale 4096, with two memory nodes and files in a tmpfs. The primary's three workers had cores of their own, and the gateway shared six with the client.
Clients stayed connected, and took 8 to 40 turns of 0.12 to 0.2 s in random order, while temporary switches were flipped in the running programs. Figures are medians, and a range is twice the standard error.
The other 20 cores were compiling, so microseconds doubled from one series to another. Compare only within a table. Differences under 5% mean nothing.

## Where the time went

| The primary's workers, us for a transaction | pgbench through a gateway | 64 connections with 16 in flight |
|---|---|---|
| All | 34.6 | 23.9 |
| The kernel | 5.7 | 4.3 |
| Preloading a cold task, connection and session | 2.1 | 0.2 |
| The trunk, the stream and the outcome | 1.6 | |
| Waking, the inbox, copying and the clock | 2.2 | 1.1 |

The rest of the difference lies in dozens of functions of under 0.2 us each. So taking the frames in costs almost nothing, and a call that the primary need not parse would save 0.2 us, which is all that decoding Binds takes.
The larger finding was that **nobody was busy**. The workers were at 64%, and did 57,000 a second where direct clients got 73,000. One of the gateway's two workers had two of the three trunks, and so two thirds of the clients.

## What each change gained

| Change | Without | With |
|---|---|---|
| Calls and summaries: bytes of frames for a transaction of the main job, both ways | 405 | 157 |
| The same: the workers' us | 24.9 | 26.5, within the noise of 24.3 to 26.5 for all switches |
| Statements within a transaction wait for company: messages to the primary for an interactive payment | 0.90 | 0.46, at the same rate |
| A reply for which others wait leaves the primary at once: interactive payments a second, with 15% to one merchant | 14,600 | 17,000 |
| `Hurry`, by itself, with that load | 15,000 | 16,100 |
| The gateway writes to 16 clients in a turn: rate of the main job | 0.90 ± 0.13 | 1, not established |
| Preloading the streams of a batch: the workers' time | 1.06 ± 0.09 | 1, not established |
| Preloading the recorder: the same | 1.12 ± 0.09 | 1, but 1.03 for both together in a second series |

Trunks with shares (`placement.h`) had no switch. By arithmetic, the busiest of 2 gateway workers before 3 of the primary's had 1.33 times its share, of 4 before 13 it had 1.23, and of 5 before 13 it had 1.15. Now all have the same.

| All together, thousands a second | Directly | Through the gateway, before | Now |
|---|---|---|---|
| The main job, 512 clients, three gateway workers (even before too) | 94.7 | 86.1 | 94.3 |
| The same with two, in a slower series | 44.0 | 40.0 | 49.4 |
| The same in the last series: medians of three runs of 3 s | 57.7 | 38.0 | 39.0 |
| Interactive payments, 256 clients | 32.1 | 30.9 | 35.3 |
| The same with 15% to one merchant | 24.4 | 14.1 | 17.0 |

**The last series disagrees with the others, and we did not find out why.** The gateway kept only two thirds of the direct rate, before and now, and in short turns 0.43 to 0.71 of it. No thread was busy, and pgbench took less CPU time than usual.
We suspect that the kernel kept pgbench's threads on the cores of the gateway's, which wake them. [A later trial](figures-of-0.5.0.md#why-a-gateway-is-slower-on-one-machine) gave the gateway cores of its own.

At 25,000 offered a second, five runs of 2 s had medians from 0.63 to 0.79 ms directly, and from 0.78 to 1.95 through the gateway. The middle ones were 0.74 and 0.99.
In the last series 45,000 was near the gateway's peak, and the middle ones were 2.50 and 2.75 ms, with a worst of 158. Earlier at 45,000, two runs of 2 s had a median of 1.06 and 1.15 ms directly, and one had 1.30 ms through the gateway as it now is. Runs with other switches had 1.17 to 1.71.

## What was not taken

| Option | Found |
|---|---|
| The trunk's reader goes before the primary's other tasks | 98,000 a second without and 94,000 with. Nothing for interactive payments either. It is the second time that this failed |
| The acknowledgements of commits leave at once too, as they do to direct clients | 98,000 without and 94,000 with |
| No waiting for company | The same rate, and three to four times the messages |
| Waiting for a quarter of those in flight, for 800 us at most | 0.98 ± 0.14 of the rate, with 0.05 messages for a transaction instead of 0.08 |
| Numbers for statements' names, and binary numbers for digits | Not built. They would save some 45 of the 157 bytes, while pages and redo take over 2,000 for a transaction |

## What stands in the way

- **The primary's CPU time has not measurably fallen.** With TLS it was 0.81 ± 0.06 of 0.4.0's with direct clients, and 0.83 ± 0.08 before, where only 0.4.0 had the compiler's profile and no variant kept the workers busy. The last series gave 0.85 ± 0.06 and 0.78 ± 0.04, so it may have risen a little. Without TLS it was 0.80 to 0.89 of a direct client's while the workers were busy, and up to 1.4 times that in the last series.
  Each transaction still wakes a cold task and a cold session twice. [Shared sessions](records.md#what-was-not-taken) could save the preloading and some of the misses behind it, 3 to 4 us of 35 by the first table.
- **The gateway's own time is the kernel's,** at 16 to 18 us over TCP as before: one receive, one send and one wake-up of the client.
- **A hot row that is held over a round trip** waits for two more threads to wake, so such payments get 70% of the direct rate.
- Nothing here was measured between machines, or on more than 12 cores.
