# Fewer bytes on the primary's link

**In short.** More than half of what came from memory nodes was whole pages that nobody needed. A page now comes whole only at its fourth miss in quick
succession, a slice that is in use is widened only as far as needed, and the messages leave out what both sides know.

## Problem

[Between separate machines](separate-machines.md) the primary's link bounds the rate once packets no longer do. A transaction of the main job took 2,800 bytes there.
We had taken the 1,280 bytes from memory nodes for slices, and meant to cut neighbouring rows out of them. The counters showed that a slice has no neighbours,
and that slices were only 550 of those bytes. The rest was one whole page for every 25 transactions.

A second miss "soon" after the first was taken for a sign of a hot page. Under `uniform` no page is hot, but 1.5% of the misses meet a recent slice by chance, at any scale.
Each cost as much as 50 slices, and then took a protected frame. Further misses met the slice of another transaction in flight, which cannot leave yet.

## What each change gains

One cluster for each row, at scale 1024 with 16 memory nodes, four workers and 512 transactions in flight. They shared 12 cores of a busy machine, and took ten turns of 0.35 s each.
Bytes are the primary's `remote_received_bytes_total` and `remote_sent_bytes_total` for a transaction. Each row has the changes above it.

| | `uniform`: in | Out | Whole pages | `regulars`: in | Out | Whole pages |
|---|---|---|---|---|---|---|
| Before | 1,204 | 318 | 0.040 | 694 | 256 | 0.033 |
| Varints in requests, and abridged slices | 1,114 | 239 | 0.039 | 720 | 211 | 0.036 |
| The whole page at the third miss | 758 | 239 | 0.017 | 329 | 210 | 0.012 |
| A slice in use is widened by a slice | 706 | 240 | 0.009 | 344 | 211 | 0.011 |
| The whole page at the fifth miss | 678 | 240 | 0.007 | 264 | 211 | 0.004 |

A split needs its whole leaf, and accounts for 0.0065. Under `regulars` the last row has 3% more slices than the one above it. We chose the fourth miss,
since a transaction that reads many rows of one cold leaf in turn pays a round trip for each miss.

An abridged slice leaves out its page's id, its version and its fences, if they are those that were asked for. The primary puts them back before it checks the node's checksum, which
still covers them. So a slice of another page or version fails as before, and all later checks see the same image as before.

## Where it stands

These are the bytes that the primary's sockets carried for a transaction, in both directions, from `ss -ti`. They leave out TCP's headers and encryption.
The rig was the one above, with twelve turns. The later build also has other changes of the same day, among them a slower beat on the links.

| | Before | Now | Of which |
|---|---|---|---|
| Memory nodes | 1,456 | 921 | Wallets' rows 390, leaves that split 108, redo and requests 238 |
| The log, to three keepers | 553 | 572 | 181 for each, which did not change. A quarter of that is splits |
| Clients | 379 | 396 | It did not change either, so these figures are good to about 4% |
| **All** | **2,388** | **1,889** | |

The wallets' share is worked out from their size. The aim was 1,400, and what stands in the way is the 373 bytes of wallets' profiles that no statement reads, and three copies of the log.

**The memory nodes' CPU time did not fall:** by the turns of the first table it is 0.99 of what it was, and the primary's 0.94 to 0.96. Of a node's profile, 45% is the kernel,
mostly waking up, and most of the rest is the first touch of each page and of its place in the index. Both depend on the number of messages and operations, not on their size.

## Other workloads

`bench/workloads/run --scale 4096`, with four memory nodes and 256 clients. Bytes are to and from memory nodes, and both columns have the shorter messages.
The first four rows are single runs of 2 s, with the whole page at the third miss. The last two are means of three, in mixed order, with the fourth.

| | Bytes, before | After | Fetches, before | After | A second, before | After |
|---|---|---|---|---|---|---|
| `moving-hot-set` | 747 | 631 | 0.45 | 0.52 | 91,000 | 105,000 |
| `scattered-hot-set` | 2,504 | 1,937 | 1.01 | 0.96 | 94,000 | 95,000 |
| `last-payments` | 960 | 531 | 0.97 | 0.98 | 222,000 | 213,000 |
| `multi-row-batch` | 94,500 | 87,600 | 196 | 196 | 2,570 | 3,160 |
| `bank-orders` | 5,729 | 3,583 | 4.79 | 4.92 | 25,900 | 27,200 |
| `interactive` | 1,479 | 1,027 | 1.95 | 1.97 | 41,900 | 38,200 |

Like runs differed by up to 20%, so no rate shows a gain or a loss. The price is 1 to 3% more fetches, and 15% more while a hot set moves.

`interactive` may have lost something. It was lower in all three series of whole runs, by 25% in the last, on a machine so busy that like runs differed twofold.
In 70 alternating turns on a busy machine its rate was 1.01 of the old one, give or take 0.08. There is a cause to suspect: 0.8% of its commits now fetch a leaf again, under their locks,
where 0.03% did. Another transaction has replaced a slice that they had read. That should grow rarer as the data grows. Replacing only slices that have been changed, and widening the others, may end it, and was not tried.

## Tried, and not kept: only the bytes that a statement touches

| Option | Found |
|---|---|
| A slice whose values are cut short | Not built. The write set, the history, blind writes and the redo's proof all take a value to be whole, and one that missed the mark would read zeros as data |
| Store a text of 256 bytes or more [by itself](long-columns.md), as in long rows | Built, by lowering two limits. 570 bytes came in instead of 679, since the wallets' short rows fill far fewer leaves, which then come whole. The primary took 3% more CPU time, the memory nodes 5% less, and the data 26% more pages. Every reader of the text would need a second miss |
