# What do the nodes behind the primary carry?

We wanted three floors: 400 MB/s into 32 stores through pauses, 500 MB/s with the forwarder, and 650 MB/s of replay on a standby.
Twelve cores could show none of them. All rates here are from `bench/pump/run` on a virtual machine with 32 EPYC cores of family 25, with files in RAM, encrypted links and neither a profile nor link-time optimisation.
A payment is 273 bytes of log.

## Rates
| Run | Arguments |
|---|---|
| Pauses | `1520000 --stores 32 --zones 3 --pause 12 --pause-seconds 0.4 --seconds 15 --memory-nodes 1 --up remote_memory=64MiB` |
| Forwarder | `1900000 --stores 12 --memory-nodes 12 --seconds 6` |
| Zone | `800000 --stores 32 --zones 3 --lose-zone --pause 1 --pause-seconds 6 --seconds 8 --memory-nodes 1 --up remote_memory=64MiB` |
| Replay | `1000000 1000000 --replay --stores 4 --zones 3 --seconds 6 --memory-nodes 20 --workers 10` |

The first three also had `--pages 65536 --writers 4 --workers 5 --standbys 0`. Each figure is one run.

| MB/s | `dd09c4df` | With the lanes and the cheaper store |
|---|---|---|
| Pauses | 273 | 388 |
| The last store's lag at the end of that, in MB | 2,364 | 2,458 |
| Forwarder, with nothing dropped | 303 | 340 |
| Zone, with no commit refused | Not run | 218, which is all that was offered |
| Replay | 474, 562 | 605, 625 |

With pauses, the log took 415 MB/s for 12 s. But the stores never caught up, and then their lag slowed it. The run with a lost zone shows that a frozen store is charged only its own bytes:
1.3 GB of log went by, which is over twice its buffer.

## The keeper's thread
It was the busiest in those runs, at 80 to 93%. A keeper has 64 MiB of log in memory, which last 0.15 s at that rate. For whoever was further behind, the thread that takes commits
read the disk, checked each sector, and copied the log into fresh memory. That slowed it, so more followers fell behind.

It now only *lends* the log: references to the chunks in memory, or the file and what makes a sector valid. The follower's thread copies and checks, and hands anything that looks damaged back to the old path.
That would have filled the thread that streams, so a fifth worker reads and indexes for followers that are behind, one stretch ahead of them.
On shared cores with 16 stores and pauses, the three keepers' threads then took 1.20 us for a payment where they had taken 1.56.

**So none of the three floors has been shown.** Two sets of runs on 32 cores followed this change, at `dac7afaf`. The host withheld 2 to 8 cores on average in both, and every rate fell, to between 160 and 350 MB/s.
No thread was then over 80% busy. They had no run of an older commit beside them, so they do not rule out that the change itself is slower. The next step is to repeat the table on a quiet machine.

## What a storage node costs
The least for one copy of a payment is about 0.25 us: 0.15 to receive, decrypt, check and write 273 bytes, and 0.1 to file and sort three records. That is an estimate from the speeds of the cipher and of copies.
Three nodes would then take 0.75 us. They take far more, for two reasons.

**A sync costs each keeper some 90 us of CPU time, whatever it holds.** Four fifths of the thread's time are the kernel's: waking from idle twice, the exit to the virtual disk, and waking the primary.
At 2,000 to 2,500 syncs a second the three take 0.5 to 0.75 cores at any load. That is 12 us for a transaction at 40,000 a second, and would be under 1 at a million. Only fewer syncs would help, and they would delay commits.

**A store waits for memory.** These figures are the microseconds of all three stores for a payment, from pumps that ran side by side at 200,000 a second, so that each had the same noise.

| Change | Filing, before and after | Flushing, before and after |
|---|---|---|
| One lookup of the extent for each record, none for other stores' records, and buffers that grow by up to 16 KiB | 2.46, 2.00 | 2.08, 1.85 |
| Those, and batches that gather for up to 8 ms instead of 2 | 2.71, 1.94 | 2.58, 2.21 |
| On top of both, the flusher copies 32 chains in step. It used to prefetch them, and walk them again | 1.94, 1.94 | 2.21, 1.57 |
| On top of the first, huge pages for the whole heap. Not kept: their cost in resident memory is unknown, and a node has a bound on that | 2.00, 1.85 | 1.85, 1.62 |

Two clusters under the yardstick, side by side at 40,000 transactions a second, agree: filing and flushing fell from 6.4 to 4.0 us, and the whole storage nodes from 19.5 to 16.9.
Flat out at 239,000 a second on 32 cores, with files in RAM and a host that withheld some cores, the nodes' own threads took 6.5 us. **So the aim of 5 us on the standard rig was not shown.**

A checksum of 190 bytes takes 15 ns with the plain instruction and 34 with ISA-L, and they are equal at 256. Short input now takes the former, on every node.

## Wrong guesses
- We expected the checks that are done twice to matter. The checksums of groups and their parsing are under a tenth of the keeper's thread, and stay.
- Sending an excerpt as an attachment would save a copy. But a channel does not check attachments, and an excerpt has no checksum of its own.

## Later: why stores that were behind stayed behind

**Old log came no faster than 490 MB/s, even with all cores free.** So stores could hardly gain on a log of 400, and not at all once the threads were busy.
Earlier trials on 12 cores could not show that, since the pump filled them. `--catch-up` stops the pump before it wakes the stores:

    bench/pump/run 450000 450000 450000 --catch-up --stores 32 --zones 3 --pause 12 --seconds 7 --memory-nodes 1 --up remote_memory=64MiB --pages 32768 --standbys 0 --log-limit 2GiB

A read has to begin at a group, and only the read before it said where that is. So each megabyte went through three threads and the file in turn, and none of them was 40% busy.
But the outlines of the stretches that were read for other stores say where groups begin, long after the stretches have gone.

| On 12 cores of an EPYC, with files in RAM; the last store is 850 MB behind | MB/s | The busiest thread |
|---|---|---|
| One read at a time | 489, 491, 493 | 35% |
| Each read right after the one before, up to 8 MiB ahead, as [tried before](costs-behind-the-primary.md#stores-that-have-fallen-behind) | 538, 493, 501; on a second cluster 556, 564 | 39% |
| **Up to four reads at once, at the outlines' starts** | 697, 652, 631 | 49% |

These rates count up to a quarter of a second in which the stores' metrics are late. We did not find out what bounds the last row. It may be the 12 cores, which 35 storage nodes share.
With pauses under a log of 163 MB/s, the last store ended 47, 42 and 57 MB behind before, and 12, 37 and 26 after. A batch of log took 2.0, 1.6 and 2.0 ms before, and 2.7, 2.3 and 1.6 after.

**The floor of 400 MB/s is still not shown,** nor are the other two. On these 12 cores the writer with the forwarder carried 302 MB/s with nothing dropped, and none of the log's threads was over a third busy.
A standby replayed 428, 503 and 467 MB/s. In both, the memory nodes were the busiest, at 80 to 85%, and the cores were nearly all in use.
