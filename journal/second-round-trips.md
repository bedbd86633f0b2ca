# Why did a pipeline wait for pages twice?

**For four small reasons, each of which hit 5 to 20 of 1,000 transactions. A connection's transactions run in order, so each held up 16. Three quarters of those waits are gone.
That gains nothing while the memory nodes are short of cores, and 5 to 11% with 20 workers. With 32 in flight it halves the p99.**

## The problem

[A batch of 16 waited 2.2 times](time-on-one-machine.md#after), for 3 ms each. We counted the waits by their causes, with temporary counters and switches in one running cluster.
It had five workers and 90 connections with 16 in flight, on a machine so busy that only the counts are firm.

| Cause | Change | Scale | For 1,000 transactions, before | After |
|---|---|---|---|---|
| A wallet's payments straddle two leaves, and only the first was fetched ahead | A range that ends in its second leaf fetches both | 1024 | 4.8 | 0.9 |
| An insert finds its leaf full, and has only a slice. It fetched the page with its rows locked | `EarlySplitter` splits the leaf in the background, after the last insert that fits | 1024 | 5.5 | 0.5 |
| Another transaction is fetching another slice of the leaf, and a page has one fetch at a time | The row comes [past the cache](past-the-cache.md), and lasts as long as the pipeline's hints | 1024 | 10.4 | 2.0 |
| A slice made way for another before it had been read, since it no longer counted as recent | An unread slice is widened instead (F8) | 2048 | 9.6 | 4.8 |
| The same with 100 connections and 32 in flight | | 2048 | 48 | 20 |
| There the clock also evicted unread slices | They stay for one more lap (F8) | 2048 | 20 | 14 |

The last four rows are effects of a small scale: the ledger at full size has 256 times the leaves of the standard rig, and no more transactions in flight.

## All four together

These are from a quiet 32-core EPYC at scale 512, with files in RAM. The variants took turns of 1 s, three or five times in random order. The waits include those of the background splits.

| Load | Workers | Memory nodes' cores | Waits for 1,000 | Thousands a second | p99, ms |
|---|---|---|---|---|---|
| 256 connections, 16 in flight | 14 | 4 | 127 to 88 | 472 to 470 | 18.7 to 17.4 |
| 306, 16 | 17 | 4 | 141 to 96 | 510 to 512 | 21.8 to 19.2 |
| 300, 16 | 20 | 7 | 132 to 91 | 567 to 598 | 24.1 to 15.7 |
| 240, 32 | 20 | 7 | 103 to 63 | 570 to 635 | 52.2 to 23.8 |
| 256, 16, with 400,000 offered | 14 | 4 | 292 to 227 | | 12.7 to 15.6 |
| pgbench, 1,280 clients | 14 | 4 | 1,021 to 1,017 | 381 to 379 | |

We had expected the rate to follow the waits. With four cores for the memory nodes, each wait grew as the others went, from 3.4 ms to 4.7. That is how we found [the real limit](time-on-one-machine.md#later-the-memory-nodes-cores).

## Options that were only reasoned about

| Option | Why not |
|---|---|
| Fetch a nearly full leaf whole, ahead of an insert | SQL would have to say which keys it will insert, and how large their rows are. Otherwise each lookup in a loaded table would fetch 16 KiB |
| Fetch the whole page when two fetches meet | The directory's entry has no bit left to say which key is on its way, so a row that is read and then updated would come whole too |

## What is left

About 6 of 1,000 transactions still wait again: two keys of one pipeline in one leaf, a range whose leaf another is fetching, and slices that leave too early.
The second leaf of a range is now fetched ahead only if the first is missing, since warm ranges paid for another descent. That came after these measurements.
A lone record, as pgbench sends it, does not fetch past the cache. With 200 connections and 32 in flight at scale 2048, the slices in flight outgrow the cache's probation, and 78 of 1,000 wait again.
