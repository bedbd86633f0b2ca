# Can a transaction write fewer bytes to the rig's one disk?

**Yes, by a quarter on the main job, if its rows compress. Rows of noise gain nothing.** Splits and the stores' files are now compressed. [A first attempt](#options) was taken out again,
because its runs were too short to show [what the stores write in the long run](#later-runs-that-last).

## The problem

The rig's disk takes some 640 MB a second for a burst, and 500 for good. A transaction writes about 1,100 bytes to it, which [caps a lasting run](time-on-one-machine.md#what-stands-in-the-way) below 480,000 a second.
With a disk for each storage node, a million a second would be under 400 MB a second for each.

## What the bytes are

These are from the nodes' counters and `/proc/PID/io`, at 181,000 transactions a second and scale 2048.

| For a transaction | Bytes |
|---|---|
| Redo, on each of three keepers. A quarter of it is the halves of leaves that split | 3 x 183 |
| The sectors' headers, which are 3% | 3 x 6 |
| Blocks that two writes share. That is 4 KiB for each of 1,800 syncs a second, so it shrinks as the rate grows | 3 x 40 |
| Zeros for new segments. After a load there are spares | 0 |
| The stores' runs, in those 8 s | 181 |

The stores buffer redo, so a short run flatters them. At 570,000 a second on the standard rig the disk took 1,100 to 1,140 bytes, which leaves about 500 for them. Folds come on top of that later.

## Options

| Option | Found |
|---|---|
| LZ4 for the stores' frames of redo | Built, as the commit "Try compressing the page stores' frames of redo". In turns of 8 s, two with it did 408,000 and 536,000 a second, and wrote 1,060 and 980 bytes. Two without did 571,000 and 563,000, and wrote 1,100 and 1,140. The storage nodes took 0.1 to 0.5 us more. The disk's bursts blur those rates, but show no gain |
| Compress the log's batches on the primary | Not built. A position in the log is an offset in a keeper's files, and each sector stands alone, which is how damage is told from a torn write |
| Move a third of a leaf in a split, not half | Not built. By the usual formula it logs 7% less, and leaves take 9% more room |
| One batch of the log in flight, not two | At 430,000 offered the disk took 323 MB a second, not 355, and the p99 was 16 ms, not 10 |

All payments of one run of the yardstick have the same memo, which is a fifth of their redo. So any compression looks better here than it would in a real ledger.

## Later: runs that last

**A store writes more than its keeper does, once it has begun to merge.** A run of 8 s ends before that. We scaled the data and the log's limit down together, which scales the buffers too, and ran until the data had nearly tripled.
Bytes do not depend on the rate, apart from the blocks that two writes share.

| For a transaction on one storage node, at scale 2048, in 14.7 million transactions | Bytes |
|---|---|
| The log, of which some 55 are the halves of leaves that split | 184 |
| The sectors' headers, and blocks that two writes share, at 89 transactions for a sync | 52 |
| The store's first write of that redo, and of the images of new halves | 144 |
| Its merges, which write both again. It never folded, since the data grew as fast as the runs | 83 |

So the rig's 1,050 bytes were those of its first seconds, and a lasting run has about 1,300.

### What was built

| Change | Why so |
|---|---|
| A split or a merge logs its entries as a block of LZ4 | Only one function reads a format's content, so no reader of the log had to change. It takes some 6 us under the split's latches, by LZ4's speed, once in 150 transactions |
| A store compresses frames of redo, and images | The checksum covers the stored bytes, and encryption lies below, so torn and lost writes are found as before |
| Not in a run's first block | A small run takes one write in any case |
| The pace counts the bytes before compression | It also bounds a flush's CPU time and a copy's traffic |
| After four frames that do not shrink by an eighth, only every eighth is tried | With noise the flusher took 0.68 us without this, and 0.56 with it |

On a store's file, LZ4 with an acceleration of 4 made 1,300 MB a second, and left 53 to 59% of the main job's runs. Without acceleration it made 800, and left 49 to 56%. Zstd at level 1 made 300, and left 40 to 46%.

### What each gains

These are single runs of 7 million transactions at scale 4096, with `--log-limit 256MiB` and 64 connections that each had 16 in flight, on busy cores. The load generator was changed to send the last two kinds of memo.
The log's column is the gain of the first change alone, and the store's is that of the others. All figures are for one transaction on one storage node, before and after.

| The payments' memos | Log, bytes | Store, bytes | All that the kernel counted | The flusher, us | The runs at the end, MB |
|---|---|---|---|---|---|
| All the same, as in the yardstick | 184, 160 | 234, 130 | 492, 361 | 0.43, 0.53 | 1,346, 886 |
| One of 256 shops and an order's number, in a sentence | 179, 164 | 221, 156 | 466, 385 | 0.42, 0.63 | 1,312, 1,005 |
| 48 random hexadecimal digits | 183, 178 | 232, 233 | 474, 485 | 0.45, 0.56 | 1,383, 1,288 |

**The first row flatters, and the second is our best guess at a real ledger.** The three storage nodes together pay 0.3 to 0.6 us for it, so their aim of 3 us is further off than it was.
We did not measure the lasting rate of the standard rig again. If its disk is still the bound, the first row would raise it by about a third.

Through a gateway, in the first 2 million transactions, a payment's log fell from 299 bytes to 279, and to 290 with random memos. A load's log is as it was, and the stores write 6 to 9% less of it.

### Not built

| Option | Why not |
|---|---|
| 15 runs of redo for each extent, not 7, where flushes are large | By the schedule it would halve the merges, whatever the rows are. But the first read of a cold leaf would take twice the disk's reads, just when a memory node has been lost |
| A keeper leaves out the blocks that a compressed batch does not need | A batch has some ten blocks, and LZ4 took only 11 to 15% off a stretch of the log. Zstd took 30%, but would add 0.2 ms to every commit |

### What went wrong

We first compressed every format, and every frame. Thirteen tests of the stores failed, since their filler shrank to nothing, and with it the pressure that they were about.
So did tests that forge a user by swapping bytes in a store's file. The model's rows and those of the stores' benchmarks are now noise.
