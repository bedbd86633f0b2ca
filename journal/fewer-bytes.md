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
