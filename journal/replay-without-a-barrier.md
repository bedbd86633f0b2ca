# A standby that replays without a barrier

## Problem
A standby took up to 4 MiB of log, parsed all of it, had eight lanes apply it, and waited for the last lane. So parsing and applying took turns.
On 32 quiet cores the thread that parsed was 85% busy and the other lanes half of the time. It replayed 474 and 562 MB/s, and we wanted 650.

## Options
| Option | Verdict |
|---|---|
| Hand the lanes pieces within one step, and keep the barrier at its end | Not built. Each step would still wait for the lane that has the hottest merchants |
| Let each lane parse all of the log and pick its pages | Not built. That is eight times the parsing, and the catalog's mirror must see the records in order before any page does |
| **A ring of 16 steps of 256 KiB. Lanes run on by themselves, and the last to end a step marks it applied** | Chosen |

What is in flight stays within a quarter of the tail, as one step did before. So readers, the forwarder and the history see no state that they could not see before.
A small step that finds the lanes idle is applied by the caller, which spares a quiet standby eight wake-ups.

Profiles showed the lanes waiting for memory three times for each record: for the page's header, its slots and the row. They now take each of those steps for 16 records at a time.
The two changes were measured together. On 12 cores, which the memory nodes filled, the standby's workers took 8.7 ms of CPU for each MB where they had taken 10.5.

They then replayed 605 and 625 MB/s on 32 cores, and the forwarder's thread was 92 and 96% busy. It parsed each record twice, once to preload its entry.
Each latch of an outbox also waited for the write before it, to a line that the sender's core had read last. Mending the first took that thread from 0.30 to 0.26 us for a payment, on shared cores. [Another entry](floors-behind-the-primary.md#the-keepers-thread) has what is known of the rate after both.

## A takeover that finds the standby behind
W4 promises a commit within 5 s. [An earlier fix](bugs/standby-cold-for-a-few-seconds.md) let a takeover wait up to a minute for a standby that gains, and so broke it.

| Option | Verdict |
|---|---|
| Slow commits while a standby is far behind | Not built. A standby that is frozen or on a narrow link would slow payments, and it is a frozen one that gets behind |
| Lead at once, and ask the stores which pages changed in the gap | Not built. The stores name versions range by range, which takes 30 s for 400 million pages. To ask only as needed is what a cold start does |
| **Wait 2.5 s, and give up the remote copies before the cache** | Chosen |

To find out a silent primary and fence it takes about 1.3 s, and the standby replays meanwhile too. So it has over 3 s in all, which at 600 MB/s is the log of 9 s at the target's rate.
If its pace will not get it there, it stops waiting for its memory nodes. The copies that this leaves stale are some of those that a cold start would find stale. What that gains was not measured.

A standby that is further behind starts cold, on time. It still uses the memory nodes of its zone, but learns versions and inner nodes from storage.
The test that demanded a wait of over 10 s was replaced by one that demands under 5 s, both for a standby that arrives and for one that does not.
