# How lost remote memory comes back

**In short.** Stores and memory nodes send pages straight to their homes, the hottest first, and the primary only
announces and orders them. This overturns the refill of [homes-and-refill.md](homes-and-refill.md).
[docs/internals/refill.md](../docs/internals/refill.md) describes the result.

## Problem

Each page went from a store to the primary and on to a memory node, 64 consecutive pages at a time, which kept three
stores busy however many there were. Between machines one lost node came back at 2,000 pages a second, an hour at full
size. Pages that were whole in the local cache got no new copy until they were evicted, which the hottest never are.
`status` said Healthy throughout. And the refill counted as over only when a whole pass found nothing to do and no copy
had been lost since. A full node loses a copy for every one that it takes, so `add-memory` and `drain-memory` never
returned under load when the data exceeded the remote memory.

## Choices

These were reasoned about, not measured against each other.

**Redo that overtakes a copy.** The primary could change the holder only once the copy has arrived, and then check that the
page has not changed. But the hottest pages always have. It could replay the missed records from the tail of the log,
but finding a page's records there is a walk for each page. So the home becomes the holder first, and keeps the page's
redo until the copy comes. That same announcement is what lets it refuse any page that it was not told to expect.

**Who sends when a node joins or drains.** Taking those pages from the stores too would have needed no right for memory
nodes at all. But 8 million pages in five minutes is 89% of what slow storage can send, and a node is added just when
misses keep storage busy. So the old holder sends them, under a ticket. Letting the home pull was rejected, since a memory
node's credentials would then have to open a store.

**Which pages are hot.** A page's version says when it was last written, costs nothing, and survives a failover. But it
calls a ledger's newest history hot and its read-only pages cold. Two bits of the directory entry count misses instead.
They came from the version, which now has 57 bits, and from the purpose of a fetch.

**After a failover.** The new primary used to ask each page's home about it. That never finds a copy that lies
elsewhere, as in a drain that is half done, and never removes a stale one, which takes room and may hold a dropped
table's rows. Now the nodes list what they hold.

**Freeing.** One record for a range of pages would make the log of a dropped terabyte a few megabytes. But every reader of
the log, from the filter by shard to a read of the past, relies on a record being for one page. One record for each
page is 1.5 GB for a terabyte, and the parents' entries, which were always erased, cost about as much again.

## Measured

`bench/refill` at scale 256 on an idle machine of 32 cores, with `--slow-storage`. Each line is one run. "Storage" is what
the stores sent for the refill and for misses together, of the 30,000 pages a second that they may. "Moved" leaves out
the pages that misses brought home. These runs had the page store as it was before it was rebuilt for many extents. The time runs from the fault or the command, and for `add` includes starting the node.

| Step | Memory nodes | Payments a second | Time, s | Moved a second | Storage, % | p99 before, ms | p99 meanwhile, ms | Longest wait, ms |
|---|---|---|---|---|---|---|---|---|
| Lose one | 16 | 100,000 | 1.2 | 20,600 | 83 | 11.1 | 12.4 | 43 |
| Lose one | 8 | 60,000 | 2.0 | 22,100 | 95 | 7.1 | 9.9 | 42 |
| Lose one | 16 | 10,000 | 1.2 | 23,700 | 81 | 1.7 | 9.1 | 29 |
| Lose all | 16 | 100,000 | 15.7 | 4,800 | 97 | 5.4 | 8,727 | 8,780 |
| Lose all | 16 | 10,000 | 15.0 | 19,900 | 97 | 330 | 79 | 124 |
| Add | 16 | 100,000 | 1.5 | 18,000 | 0 | 6.2 | 6.7 | 20 |
| Add | 8 | 60,000 | 1.9 | 26,100 | 0 | 2.5 | 5.0 | 17 |
| Drain | 16 | 100,000 | 1.1 | 23,400 | 0 | 5.2 | 7.1 | 26 |
| Drain | 8 | 60,000 | 1.7 | 29,100 | 0 | 3.3 | 5.2 | 13 |

- A node of this rig holds about one second's worth of pages, so the start and the end of each pass weigh heavily. The
  longer the step, the nearer it comes to its limit. Nothing here was run at full size or between machines.
- At 97% of storage, a node of 8 million pages takes 275 s, and all 107 million take 61 minutes. A drain at 29,100 a second
  takes 275 s. An addition at 26,100 takes 306 s, which is just over the five minutes that are the aim.
- On a busy machine, with 2,000 payments a second, 12 stores and steps of 2 to 6 s, storage was 88% and 94% used for losing one
  node and all, and an addition and a drain moved 30,600 and 30,000 pages a second.
- When all nodes are lost, 100,000 payments a second miss six times what storage can send, so they queue until most pages
  are back. No refill can change that. Even at 10,000 a second the misses alone take 60% of storage at first.
- Why the p99 was 330 ms before one of the faults is not known.

`directory_bench` gives a new primary 107 million pages and 16 empty memory nodes. On a busy machine it had learned the
directory and counted every page as lost after 22.5 s. Meanwhile another task on the same worker waited at most 0.8 ms of
processor time at p99, and 12 ms at the worst.

## What went wrong

- Transfers book their turns on slow storage 2 ms ahead, and misses at first queued behind those. The median read from
  storage then took nearly 6 ms, not 3. Misses now go first, and the booked turns move back.
- So that a refill ends, a transfer took a turn after waiting 2 ms at most. That is one in twenty with three stores, but
  nearly every second one with 27, each of which has a ninth of the turns. The wait is now counted in turns.
- A memory node yielded after every four delivered pages, but did so for each source, so a fetch could wait behind four
  pages from every one of them. Now one source at a time goes between two fetches. On a busy machine the p99 during an addition
  had been 22 and 44 ms in two runs, and was then 11 and 12 ms at another size.
- A batch was announced before anyone knew whether its source could reach the home. The simulation of the whole cluster had a
  memory node that took no deliveries, and there the refill went on giving up good copies for ever. An order without pages now goes first.
- A miss on a page in mid-transfer at first went to storage, although the old holder still had it. The test that a drain
  reads nothing from storage failed by one page. The home now names the old holder in its answer.
- The listing dropped stale copies before any read could meet them, and so `remote_copies_rejected` stayed at zero after
  a frozen node had returned. They are now counted there too.

## Races, pace and bounds, as built

| What if | Then |
|---|---|
| The page changes while it is under way? | The home became its holder when it was announced, so it is sent that redo. A store is asked for at least the version that the page had at that moment. So each record is in the copy or is forwarded |
| The redo overtakes the copy? | The home keeps the redo, and applies it before anyone can fetch the copy |
| The copy overtakes the redo? | The home skips the records that the copy already has |
| A client misses the page meanwhile? | The home says that it awaits the page. The primary asks the old holder, or else storage |
| The page is evicted to the home, or freed, meanwhile? | The home awaits it no longer, and ignores the delivery. So a transfer never replaces a newer copy (R3) |
| The source dies, freezes or is cut off? | After 3.5 s at most, another store is tried, or the pages are strays again |
| A firewall keeps the source from the home? | An order without pages finds that out first, so no copy is given up. The stores stand in for an old holder. If they cannot reach the home either, the refill does not end, and the primary's log says why |
| The home restarts, or meets a new primary? | It knows none of the old tickets, and ignores the delivery (R3) |
| The copy is wrong all the same? | The primary checks it when it fetches it, like any other (R2) |

The **ticket** is a random number that the primary makes for each batch. A memory node takes a page only if its present
primary has announced that page under that ticket. So a memory node that has been
taken over can pass on only the pages that it was asked to, which it could alter anyway (R12).

Each page has a *heat* from 0 to 3 in its directory entry. A miss raises it, and all heats fall by one whenever there have
been as many misses as there are pages. The refill makes one pass over the directory for each heat, the hottest first.
A heat whose pages would move in less time than a pass takes goes with the next one. Pages that are whole in the local cache count as heat 1: nobody waits for them now, but a successor would. A pass visits
the directory in stretches of 256 pages that lie far apart, so that all stores are at work at once.

A store serves the misses that clients wait for first. With `--slow-storage` a transfer takes only those of the 30,000
turns a second that would otherwise go unused, but at least one in twenty, so that the refill ends.
No node sends or receives more than 40,000 pages a second for the refill. That moves a memory node of 8 million pages in
200 s. A memory node has threads of the kernel touch its fresh memory 8 MiB ahead of the pages that arrive, so that its worker
takes no faults for them.

A refill ends when no stray is left that has room, or after two sweeps that have moved all they found. Copies that are
lost later, for instance to a node that was late for a moment, are made good in the same way. They make the cluster
Degraded only if there are more than 256, and more than one page in 256.

A [warm standby](../docs/internals/standby.md) knows the versions of all pages. A cold successor learns them from the stores, which takes some 20 s for 107 million. Until then `status`
is Degraded but gives no count. It then has all memory nodes list their pages, each up to 512,000 a second, which takes 16 s for a node of 8 million. Until they have,
the count is of the pages that they hold too few to have. It adopts every current copy, also one that an unfinished drain has left away from its home, and tells the node
to drop the others. A node that comes back from a partition lists its pages in the same way, and so keeps no stale ones.
A cold successor has no heats, and its own misses make them anew.

The B+tree logs a `free` record of 24 bytes for each page that it gives up. For a dropped or truncated table, or a dropped
index, it does so in the background once no snapshot can read the tree, at 250,000 pages a second at most. It reads no
leaf for that. The page leaves the local cache at once, and its memory node when the record is durable. Within a second
or so the node gives the memory back to the system. A free page is no stray, and stores list it as never written, so no
refill fetches it.

| What | Bound | Metric |
|---|---|---|
| Orders that one source has | 12, of 32 pages each | `store_pages_transferred_total`, `memory_pages_transferred_total` |
| Batches under way from one source to one home | 3, each on its own connection | |
| Reads that a store has under way for transfers | 32, or 6 beside a keeper, less the misses, and at least 2 | |
| Pages that a memory node awaits | 32,768, with 4 MiB of redo | `memory_awaited_pages` |
| The primary's memory | one unfinished batch for each pair of a source and a home; no list of strays | |
| A walk over the directory | rests after every 4,096 pages | |
