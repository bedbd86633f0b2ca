# How lost remote memory comes back

**In short.** Stores and memory nodes send pages straight to their homes, the hottest first, and the primary only
announces and orders them. This overturns the refill of [homes-and-refill.md](homes-and-refill.md).
[docs/refill.md](../docs/refill.md) describes the result.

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

## What went wrong

- A miss on a page in mid-transfer at first went to storage, although the old holder still had it. The test that a drain
  reads nothing from storage failed by one page. The home now names the old holder in its answer.
- The listing dropped stale copies before any read could meet them, and so `remote_copies_rejected` stayed at zero after
  a frozen node had returned. They are now counted there too.
