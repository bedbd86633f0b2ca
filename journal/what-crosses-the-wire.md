# Whole pages, or changes and rows (trade-offs 1 and 2)

**In short.** Whole pages no longer travel between the primary and the memory nodes in the usual case. Outward goes each
durable redo record, which the node applies to its copy (trade-off 1). Inward comes a *slice*, the leaf cut down to the
keys that are needed (trade-off 2). Together they made the main job two to three times as fast. [Later](fewer-bytes.md) their bytes fell by two fifths more.

## Problem

A `uniform` transaction misses twice and changes both pages. With whole pages that is 63 KB on the wire to use about 500
bytes. Between machines the link then allows some 15,000 a second. On one machine the copying and the checksums were the
largest cost of a payment.

## The four steps

"Out" is what the primary sends, and "in" what it fetches. Each step is a commit that builds. `pool_bench` is the pool
alone: 400,000 pages, 256 MiB of cache, 16 memory-node processes, 8 workers, 512 clients, two changed rows a transfer.
Single runs on a 32-core Xeon VM that had other work (load average 3 to 11), so trust the bytes and the ratios.

| Out / in | Commit | Transfers a second | Bytes out / in | CPU: primary / memory nodes |
|---|---|---|---|---|
| whole pages / whole pages | `18752c8`, and the tag `baseline` | 147,000 | 31,484 / 31,415 | 53 / 31 us |
| redo / whole pages | `61a4f72` | 247,000 | 196 / 31,421 | 28 / 24 us |
| redo / slices | `3d3f4f8` | 358,000 and 383,000 | 213 / 1,892 | 16-18 / 14-15 us |
| **the same, with a checksum for each 256 bytes** | `da2e9de` | 413,000 | 213 / 1,891 | 15 / 9 us |

Later, fewer pages were taken for hot and fetched whole ([replacement.md](replacement.md)), and the 1,891 bytes became
1,425.

The next table is of the main job on the standard rig, on an idle 32-core EPYC, with 512 clients flat out. The commits
above are far older than the rest of the speed work, so the two losers were put back into the code of `0911c7e`, a line
each: `Loader::begin_fetch` names no keys, and `Forwarder::forward` disowns the copy, so that eviction sends the page.
One cluster ran all three, and was switched between runs of 4 s.

| Out / in | `uniform`, thousands a second | Bytes out / in | CPU: primary / memory nodes | `regulars` | Bytes out / in |
|---|---|---|---|---|---|
| whole pages / whole pages | 60, 73, 90 | 26,000 / 31,000 | 122-170 / 40-49 us | 120, 138, 129 | 12,000 / 14,000 |
| redo / whole pages | 123, 127, 125 | 320 / 30,400 | 85 / 30 us | 183, 166, 162 | 290 / 12,400 |
| **redo / slices** | 171, 173, 192 | 360 / 1,120 | 56-63 / 13-14 us | 233, 219, 204 | 290 / 280-1,690 |

The rows ran from the last to the first, and the regulars' payments kept growing, so the losers met more misses under
`regulars`: about 0.8 a transaction, where a fresh table has 0.4. That flatters the winner in that column. `uniform`
always has 1.9.

The last table is of the main job on separate VMs: a primary and a client of 8 cores, 3 storage nodes, and 16 memory
nodes on 8 machines; scale 512, 512 clients, flat out, single runs of 6 s. Traffic went through tunnels that use the
machines' own cores. The middle row is `1a070ec` with `SPILLWAY_SLICES=0`.

| Out / in | `uniform` | Bytes in | p99 | `regulars` | Bytes in | p99 |
|---|---|---|---|---|---|---|
| whole pages / whole pages | 16,900 | 31,100 | 51 ms | 47,000 | 6,500 | 21 ms |
| redo / whole pages | 17,600 | 31,600 | 54 ms | 55,400 | 7,500 | 17 ms |
| **redo / slices** | 46,000 and 47,800 | 1,500 | 15 ms | 69,100 and 70,800 | 400 | 13 ms |

So sending only redo gains next to nothing between machines: the link is duplex, and the other direction is just as
full. Slices are what counts there. With them the link is no longer the limit; the number of messages is (see
[links-and-batching.md](links-and-batching.md), which reaches 54,300).

## Changes: when to send them

The plan was to send a page's records when it is evicted, walking its chain back through the log's tail. That was not
built. A page can stay resident for longer than the tail keeps its records, and a slice has no whole page to fall back
on, so it needed a second store of pending redo, or a cleaner that races the tail.

Instead one task follows the durable log and sends every record to its page's holder. That reads the log once, in order.
Eviction becomes a store of one word. A bulk load reaches the memory nodes as format records, with the tail as its
buffer. And a new primary finds current copies even of the pages that never left the old one, which are the hottest. The
price is the records of hot pages, which eviction would never have sent: under `regulars`, 260 bytes a transaction in
all.

## Rows: keeping R2 as strict

A slice is a leaf with narrower fences and the leaf's own free space, so the B+tree reads and changes it without
knowing. A row cache above the tree was rejected on paper: it would need its own versions, its own ranges for "this key
is absent", and its own way into the redo.

The primary cannot check a slice against the page's checksum, so the node checks its copy first and seals the slice. At
first it checked all 16 KiB, for every slice and every record. In a profile that was half of the nodes' time: about 2 us
a page, waiting for cold memory. Two cures were weighed:

- Put records aside and fold them in at the next fetch. That halves the passes. Only reasoned about.
- **A checksum for each 256 bytes**, checking only the blocks that an operation reads or writes. A binary search may
  pass over damaged keys, but it is enough to check the two between which it ends. A test flips random bits, goes on
  changing the page, and compares every slice that the node still gives.

The nodes' time fell by a third, less than the two thirds that we expected. What is left is mostly waiting for the first
few cache lines of each page, and waking up.

## Wrong guesses

- We expected that *widening* a changed slice to its whole page would need the slice's redo. It does not: nothing
  outside the slice can have changed, so the slice is grafted onto any copy from its own span of versions.
- We expected slices to cut the bytes 30-fold, and got 17-fold. The 3% of misses that come back soon are fetched whole,
  and are half of all the bytes. That is the price of finding hot pages.
- Slices made one query slower at first. A prefetch for a key prefix asked for a narrower slice than the scan then
  needed, so each statement fetched twice, the second time whole. The counters of bytes showed it.
- Just after a load every leaf was full, so the first insert into each needed the whole page, to split it. For those
  seconds a transaction moved 13 KB in and 5 KB out ([loading.md](loading.md)).
