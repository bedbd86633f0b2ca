# A page store that can hold its share

**In short.** With 56,000 busy extents, a store's buffer has about 10 KiB for each. Everything that had a fixed cost for
each extent or each flush had to go: in the buffer, in the runs, in their indexes and in the manifest. Merging now follows
the binomial schedule. [docs/internals/page-store.md](../docs/internals/page-store.md) describes the result. It overturns parts of
[page-store.md](page-store.md).

## The problem

A 15 TB ledger gives each of 24 stores 56,000 extents, which is 1.75 TiB or 115 million pages. The first design had been
measured with 200. At size it failed in five ways.

- A changed extent took 40 KiB of buffer, so the default buffer was full with 14,000 of them before it held any redo.
- Every run had the versions of all 2,048 pages, 16 KiB, and took a block of 256 KiB however small it was.
- With 8 runs, and small runs always merged into the next, the same redo was written again and again.
- Every checkpoint wrote the whole manifest twice.
- A start read the index of every run, one after the other, and the keeper served nothing until then.

The aim: 40 MB of log a second within 1 GiB besides the indexes, at most 6 and better 4 bytes written for each byte of
redo, a disk under 1.5 times the pages, and at most 16 reads for a page.

## The arithmetic

A record takes 60 bytes in the log, 40 in a large run, and about 54 where it is the only one of its page.

**Flushes.** The buffer holds about 400 MiB at the pressure at which it settles. Extents are flushed in turn, so one that
is flushed has twice the average, 14 KiB. That is 2,500 flushes a second.

**Folds.** The disk leaves 0.4 of the pages' size to redo. Extents are folded in turn too, so one that is folded has twice
that, some 27 MiB, for which 32 MiB are written. That is 0.8 for each byte of log, and it means about 2,500 flushes between
two folds of an extent.

**Merges.** One of the 16 reads is for the image, which leaves 15 runs to absorb 2,500 flushes. With `k` runs, no schedule
gets through more than `C(k + w, w)` flushes while writing each at most `w` times, and the binomial one reaches that.

| Runs of redo | Flushes with 3 writes | With 4 | With 5 | Average writes for 2,500 flushes |
|---|---|---|---|---|
| 7 | 120 | 330 | 792 | about 6 |
| 15 | 816 | 3,876 | 15,504 | 3.6 |

The first write costs about 1.0 for each byte of log, the second 0.85 and later ones 0.7. With the folds that predicts 3.8.

## Options

| Option | Verdict |
|---|---|
| A larger buffer | 3 GiB kept up, and wrote 18 bytes for each byte of redo ([sizing.md](../docs/guide/sizing.md) at `790d261`) |
| One run for each flush of the whole buffer, in tiers that are split by ranges of pages further down | Not built. It writes the same bytes, since the schedule and the ratio of disk to buffer decide those, and saves only the rounding of 14 KiB to sectors, and 2,500 small writes a second of the 43,000 that the disk can do. But a run would then hold many extents, and its space could be freed only when all of them had been merged. Handing over a shard, copying an extent, damage, freeing and a hot table beside a cold one would each need a collector |
| Levels in place of tiers | Each level rewrites its data several times. Far over 6 |
| **A stack of runs for each extent, with no fixed costs, and the binomial schedule** | Chosen. We expected to need the second option, until the arithmetic showed that sharing a run between extents saves no bytes |

The second option would be right for a disk that charges by the request. It would change only how the lowest level is
allocated and written.

## Decisions inside it

**Sectors, not blocks.** A block has 64 sectors, so its free space is one word. A small run takes the tightest gap that
fits. Nothing is ever moved to make room.

**Frames, not fragments, are indexed.** A page has a fragment in about 8 runs, so 8 bytes for each would be 7 GB. An index
now has one entry for each image and each 8 KiB of redo, and one bit for each page, which keeps a read away from the runs
that have nothing for it. A run lists the versions only of the pages that it holds.

**The first merge of each level comes early.** After a load all extents are at the same point of the schedule, and the third
level would have had 500 GB to merge in one round of 22 s. Limits that differ by extent, as we had, give only a few phases.
Now each extent draws when its first merge of each level comes. Once it has been folded it keeps to the schedule, since
folds are staggered by the pressure on the disk.

**Few runs where they cost nothing.** Where flushes are large, as on the standard rig, an extent still has at most 8 runs.

**A manifest of edits that restates itself in turn.** A log of edits with an occasional snapshot, as LevelDB has, would
write 70 MB in one go every few minutes. Instead each edit restates a 128th of the extents, so the last 128 edits are the
whole manifest. The two copies and their three syncs are as they were.

**Indexes are read when needed.** There are 700,000 of them, which no disk reads in five seconds. An extent that is not yet
loaded takes redo, as one that is being copied does. Each run says how far it reaches, so the replay after a crash skips
what the runs have without knowing any page's version.

**Holes, not files.** Deleting files would give space back too, but a file could go only when all its runs had. The store
punches holes only when over a sixteenth of the file is free, so the coming and going of merges causes none.

## Reading the past

The design below keeps history beside the runs of the present, written at most once.
We also worked through keeping it inside them, as an LSM tree keeps what its snapshots need. But every fold would then
rewrite a day of redo, and the hottest page alone makes 130 GB of that, all in one extent.

At 40 MB/s an extent is folded about every 17 hours. So a day of history would keep a day of redo, 2.4 TB, and one or two
older generations of images, 1.9 TB each. At the ledger's 24 MB/s over six stores it is 0.7 TB of redo on each. If the
images prove too dear, a retired generation can give up its own and be built from the one before, at more reads.

This is designed, and not yet built. A store will keep a **horizon**: the oldest position as of which pages can be read.
The runs of the present stay as they are, so reading the present costs no more.

- Every record keeps its LSN through all merges, and every run says up to which position it reaches. So a page can already
  be built as of any position since its newest image. Only writing an image forgets something.
- A fold will **retire** the runs that it replaces instead of freeing them. They are an older generation of the extent, with
  images of their own at the bottom, and the manifest lists them until the horizon has passed their end. That writes nothing.
- A flush or merge that makes an image of one page, since it is hot, formatted or freed, will write the fragments that it
  replaces to a **history run** of the extent. That has the same frames, but a page may have several, each with its first
  LSN in the index. Such a run is never merged, and is freed whole when the horizon has passed its end.
- A read as of a position picks the generation whose span holds it, and there goes back to the page's last image before
  that position. The indexes of retired runs and history runs stay on disk, and are read when needed.
- A freed page leaves the present at once, and the disk when the horizon has passed. When the disk fills, the horizon moves
  up, which frees whole runs and writes nothing. The checkpoint never waits for history.

## Measured

`store_share_bench` runs one store on made-up redo, and checks 2,000 random pages at the end. The old figures are from the
same program, built on `790d261`. Bytes do not depend on what else the machine does, but times do.

**Writes, disk and reads.** Every extent is full, and the buffer, the log's limit and the rate are cut in proportion to the
number of extents. Two folds of each then take 32 hours, as they would at full size, so the clock and the disk are
simulated: `--extents 64 --simulate`. The store is the real one.

| | Wanted | Before | Now |
|---|---|---|---|
| Written for each byte of log, until the second fold | at most 6, better 4 | 424 in the first hour | 4.14 |
| The same between the first fold and the second | | | 3.97 |
| Disk, over the pages | under 1.5 | | 1.38 |
| Disk reads for a page, on average | | | 7.8 |
| Runs of an extent, at most | 16 | 8 | 16 |

The old store cannot work at that size: its buffer is full before it holds any redo, so it flushes a few records at a time.
Of the new figures 0.13 is the manifest, whose header and smallest edit do not shrink with the store. With 56,000 extents
that was 0.01. The first hours cost the most, because of the early merges.

On a real disk, sped up about 90 times (`--extents 64 --speed-up 300`, of which it managed a third), the kernel counted 4.15
bytes until the second fold and 4.01 after the first. The disk was again 1.38, and the dearest page took 16 reads. That run
is older than the last two changes to how runs are written.

**As many extents as a disk holds.** On a separate machine of four cores with 24 GiB free, `--extents 480 --speed-up 130` managed 30.7 MB/s,
which is 90 times its share of the rate. It took 25 minutes and 46 GB of log until each extent had been folded twice. The kernel counted the bytes.

| | Wanted | 480 full extents |
|---|---|---|
| Written for each byte of log, until the second fold | at most 6, better 4 | 4.45 |
| The same between the first fold and the second | | 4.00 |
| Disk, over the pages | under 1.5 | 1.35 |
| Disk reads for a page, on average | | 8.0 |
| The same at most, of 2,000 pages | 16 | 15 |

The first minute wrote 15 bytes for each, which is about the size of all pages once. We take that for the merging of the many small runs that
a load leaves behind a buffer of 5 MiB, but did not look.

**Rate and memory.** `--rows 1` has all 56,000 extents and 115 million pages, the default settings and a real disk, but the
pages are tiny.

On an idle 32-core EPYC the store applied the 40.0 MB/s that were offered in each 20 s of an 80 s run, with 2,700 flushes a
second, on 1.3 cores with the making of the redo. It took 482 MiB besides 1.8 GiB of indexes. On a machine with twice as many
busy threads as cores, two runs of 160 s applied 38.7 and 38.4 MB/s, and the first took 614 MiB. The process has no keeper,
whose cache of the log comes on top.

Such a run ends long before the deep merges and the folds, so it writes a third of what a store does in the long run. With
1,000 extents at the same 40 MB/s (`--extents 1000 --rows 1 --speed-up 56`), extents reach 16 runs within a minute. That held
the rate too, on 0.9 cores, writing 2.1 bytes for each. **No run has had both the full rate and the full 4 bytes**; the one with 480 extents had three quarters of the rate.

**Restart.** `store_restart_bench` has the manifest of 56,000 full extents with 13 runs each, 77 MiB, not in the kernel's
cache. The keeper answered after 0.004 s, with an empty log, and the store was open after 0.75 s. With tiny
pages and two or three runs each, all indexes had been read after 9 to 14 s.

**A crash.** `store_share_bench --rows 1 --seconds 80` ends by stopping the store with its buffers full. On a separate machine of four cores, with 56,000 extents
of up to seven runs, the store was open after 0.55 s. It had replayed its lag of 1.0 GiB after 5.5 s, and read all indexes after 11.4 s.
Until the replay ends, the other holders answer for pages that changed lately. The log came from memory, and the manifest from the kernel's cache.

**Freeing.** On the standard rig, dropping `wallet` and `payment` took each store's files from 5,376 MiB to 1,618 in 12 s,
and to 38 in 18 s.

**The main job.** Flat out on the standard rig for 15 s, on the idle machine, with and without this work and nothing else
changed. The difference is within the noise of two runs each.

| | Before | Now |
|---|---|---|
| Transactions a second | 211,900 and 221,700 | 233,800 and 209,500 |
| p99, ms | 5.3 and 5.1 | 5.0 and 5.4 |
| CPU of one storage node, with the load, s | 38.5 and 34.7 | 35.4 and 34.7 |

## What went wrong

| What we saw | Why |
|---|---|
| 5 to 7 bytes written for each in a scaled-down store, where 3.8 was predicted | Flushes were started for memory that those under way were about to free, so most were small. And a checkpoint every second cost 1.8 by itself |
| 20 MB/s with 56,000 extents | Five dependent cache misses for each record. The first design had tried prefetching with 200 extents, and found no gain. The benchmark also made its redo in turn with the store |
| 17 MB/s on a disk that others kept busy | Only 16 flushes were under way, and a merge read its runs one by one |
| Holes were punched at 20 MB/s | A block's last sector was never written, so the file had two extents for each block, and the file system discards them one at a time. Blocks are now written to their end |
| After a drop the flusher stayed at full speed | The 50 bytes that each free page keeps counted as redo that a fold would win back |

## The thresholds that were chosen

Redo goes into the extent's **buffer**, which grows by 1 KiB at a time. A small buffer is searched by reading through it.
From 72 KiB on, each record is linked to the previous one of its page. A page whose chain then outgrows 24 KiB is built
once, and kept as an image to which its redo is applied every 6 KiB.

A flush writes the buffer as a **run**: for each page that changed, one **fragment**, in the order of pages. A fragment
is either redo or an image. The same pass may merge the newest runs into the new one. If it takes them all, the result
is only images; that is a **fold**. A fragment that would exceed 24 KiB, or that begins with a format or a free record, is
written as an image, so a bulk load is written once and needs no fold.

Nothing is merged until an extent has reached its limit of runs. That limit is 8 where flushes are large, and rises to 16
where they are small. Then the newest runs, as far back as they have the same **level**, become one run of the next level.
Runs are also merged when reads from several of them have cost more disk time than the merge would.

To build a page, the store collects its fragments from the newest back to an image, reading from all runs that have one
at once, and applies them. Every page's latest version is in memory, so listing versions (R8) reads no disk.

An empty store looks like a sound one at the start of the log, so no store goes by its own looks. It asks how far the log has come:
its own keeper once that is admitted, or else the stores beside at least two keepers. It flushes all redo before that position at
once, and has **caught up** when it has a checkpoint there and has read all its indexes. Until then `status` names it.
A store without a log does all that again after it has for 5 s heard neither a keeper that has a primary, nor a majority of the keepers.

Whichever of memory, lag and disk is nearest its bound picks the next extents and sets the pace, between 48 MiB and 3 GiB
a second. One write carries at most 256 KiB. One or two large flushes run at a time, or up to 64 small ones. With no
pressure, a buffer is flushed when the log has been quiet for 2 s, or after 60 s; in a store of over 3,000 extents that is
20 ms for each of them.

Images leave out a page's free space, so pages that are not full leave more room for redo. The disk bound is exceeded by
up to two extents while they are rewritten, which shows only in a store of under 2 GiB.

A page that is freed becomes an image of 40 bytes, and a primary that lists versions is told that it does not exist. What
it held leaves the runs with the extent's next fold. That comes at once, at about 110 MiB a second, if a quarter of the
extent's pages are in that state, and otherwise when the daily check next comes to the extent. Its order is random, so
that can take two days, and longer if the node is restarted.

When more than a sixteenth of the file is in blocks that nothing uses, the store punches holes in it, of at most 8 MiB
each and for at most a fifth of the time. The same happens after it has handed shards to others. So `du` and `spillway_store_file_bytes` fall, while the
size that `ls -l` shows does not. This is not a secure erasure: free space that stays in the file keeps its old bytes until
it is used again.

A checkpoint syncs `blocks`, then writes and syncs the older manifest, then the other. Only then is the space of replaced
runs used again, and the position reported. It comes when it would free 1/32 of the log's limit or 1% of the file, within
a second if it ends a repair, a move or the flushing of all redo, and otherwise after 10 s. After a crash the log is replayed from that position; a record is skipped if
its extent or its page already has it.

While anything in a shard is known to be missing or damaged, the store does not count toward that shard's checkpoint
(R9). The manifest records that at once, and after a restart the store reads all of such a shard before it counts again.
Each store also builds all its pages and reads all its indexes and manifests about once a day, to find damage that no read
meets.

An extent is copied while its pages change. The store first begins to buffer the extent's redo, and then asks for images
that are at least as recent as that moment. The two overlap, and the overlap is skipped by version. The peer holds
nothing between requests, so the next extent can come from another. A store that has old pages [copies only those that
differ](repair-at-full-speed.md#the-steps-and-their-pace-as-built). Copies have a bounded pace, for [repairs](../docs/internals/repair.md#how-fast-is-a-copy) and for [backups](../docs/guide/backup.md#taking-a-backup).

The primary sends each request to the holder with the fewest unanswered ones, and to another as well after 3 ms plus
twice the usual latency. It has at most 384 requests under way, of which 64 may be background reads, or 8 when demands
are many. A read fails after 4 s in which no store said anything. A store that has been asked nothing for a second is asked for no versions,
so that `status` learns of a cut before a read does.
