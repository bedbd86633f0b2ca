# How does the log reach many stores, and a standby?

## The problem
A million transactions a second are over 200 MB/s of log. At half of that, stores that had been paused for a moment never caught up.

A keeper answered each request on the flusher's thread, from 48 MiB of parsed log. A store that fell out of that had the log read and parsed for it alone,
1 MiB for each round trip, and what was read for it pushed the newest log out of the cache. A standby asked for 1 MiB at a time too,
and one thread received, decrypted, checked, parsed and applied it.

## What was chosen
| Change | Why |
|---|---|
| A fourth worker on a storage node serves the followers | Neither a flush nor a page read delays them |
| The cache keeps the log as it is, with an index of 8 bytes for each record | Parsing copies nothing, and a store's records are picked without a branch |
| Replies follow unasked while the follower is behind, with the socket as the window | No round trips. A follower that keeps up still asks, so that its batches can gather |
| The store that is furthest behind is read for first | It reaches the others, and one pass serves all |
| The cache has 128 MiB, and old log displaces at most a quarter | Stores that keep up stay in it |
| A store asks the keeper in its zone | Redo crosses no zone a second time |
| A store lets a batch gather by its own bytes, not by the log's | With 32 stores, 128 KiB of log were 12 KiB for each |
| A standby receives and checks on another worker, and applies up to 4 MiB in a step | Its busiest thread does less, and the lanes meet a quarter as often |

## Measurements
All are from `bench/pump/run` on 12 cores of a virtual machine whose other 20 were overloaded, with files in RAM and encrypted links.
The changes were measured together for the stores, and together for the standby. What each gains alone was not measured.

With `450000 --stores 32 --zones 3 --pause 12 --pause-seconds 0.4 --seconds 12 --pages 65536 --standbys 0 --memory-nodes 1 --up remote_memory=64MiB`,
the log was 122 MB/s. Each cell has two runs, taken in turn.

| | Before | After |
|---|---|---|
| The last store's lag 7 s after the pauses, in MB | 705, 786 | 34, 60 |
| Seconds until all were current, once the pump had stopped | 4.9, 7.8 | 0.4, 0.4 |

With `1000000 1000000 --replay --stores 4 --zones 3 --seconds 7 --memory-nodes 6 --workers 6`, a standby with its own pool replayed
256 and 226 MB/s before, and 264 and 309 MB/s after. That is little more than the noise.

**The aims of 400 MB/s into 32 stores and 650 MB/s of replay were not shown.** All nodes together took 17 us of CPU for a payment, so 400 MB/s need about 25 cores.
Offered that rate, both designs filled the 12 cores, and carried 168 MB/s before and 153 after, in one run each.
The thread that streams took 0.75 us for a payment on each keeper, with the pauses. At that cost it would be full at 360 MB/s.

## What was not done
[A later entry](floors-behind-the-primary.md) has the rates on 32 cores, and does the last two of these.

- **A cache of 1 GiB.** An earlier prototype had one, and its stores still fell behind together at 211 MB/s. It would also break a storage node's bound on memory (M2).
- **A queue for each shard.** An excerpt would then be out of the log's order, on which the placement's records depend.
- **Replay without a barrier.** The lanes still meet after each step. In the runs above, the thread that parses was 70% busy and the other lanes 42%, and the standby's memory nodes took as much CPU as it did.
  So parsing and applying take turns. The next step is to hand the lanes each 256 KiB as it is parsed, within one step, which keeps RP1 and RP2 as they are.
- **Catching up without the keeper's thread.** Old log is still read and checked by the thread that takes commits.
