# Which pages does a full memory node get?

## The problem

Every page that came from storage was parked when it left the cache. Once remote memory was full, a miss thus moved 16 KiB each way:
with twice as much data as remote memory, the primary sent 15 KB for a transaction in place of 0.4. Each such page also pushed another
out, even if it was never wanted again. A scan parked all its cold pages, and marked every copy that it fetched as used.

## Options

`src/pool/eviction/parking_policy_test.cc` prints these figures. It is a model: 65,536 slots under the nodes' clock of one bit.
Each cell gives the reads from storage, and then the pages parked, for 100 misses of the local cache.

| Traffic | Park all | One in 16 at random | At the second miss | The same, or all while the hot set moves |
|---|---|---|---|---|
| Uniform, twice the capacity | 50.0; 50.0 | 50.0; 3.1 | 50.0; 2.7 | 50.0; 3.6 |
| Uniform, eight times | 87.5; 87.5 | 87.5; 5.5 | 94.3; 0.8 | 87.5; 9.4 |
| A hot set of 90% of it, and a fifth of the misses for pages that never return | 35.5; 35.5 | 23.4; 1.5 | 20.6; 0.1 | 20.1; 0.0 |
| Skewed, over four times the capacity | 47.6; 47.6 | 43.6; 2.7 | 46.3; 1.1 | 42.0; 1.0 |
| A hot set of half of it that jumps | 5.0; 5.0 | 57.1; 3.6 | 35.1; 4.9 | 7.2; 5.0 |
| The same, drifting | 5.1; 5.1 | 57.1; 3.6 | 24.3; 4.9 | 6.8; 5.1 |

Any fixed filter is ruinous when the hot set moves, since a newly hot page looks just like one of too many lukewarm pages. The two cases
differ only in what would be displaced. The primary knows how often the average held page is fetched, and learns from its marks how often a
refused one returns. So it compares the two. That is the last column, and what was built. It costs two bytes for 16 pages of capacity, and no change to the nodes.

The directory's two bits of heat were considered in place of the marks, and not measured. Under uniform traffic they rise as fast as they fade, so most pages would pass.

## Measured

The main job at scale 2048, with 400 MiB of remote memory for 0.8 GiB of data, at 10,000 transactions a second. Each figure is for one transaction, over 5 s of one run.

| | Parking all | Now |
|---|---|---|
| `uniform`: KB sent to memory nodes | 19.1 | 1.3 |
| `uniform`: reads from storage | 1.14 | 1.18 |
| `regulars`, 6 s after they have begun: KB sent | 4.1 | 0.5 |
| `regulars`: reads from storage | 0.23 | 0.24 |

## What failed

- The first estimate took the probes for an eighth of the candidates. While all others are parked they become a larger share, so the policy,
  once open, stayed open: it parked 29 of 100 under uniform traffic.
- It also counted returns as a share, which cannot exceed one, and so never opened for a drifting set: 16.7 reads. It now takes the odds.
- With a mark for every candidate, a loop over more pages than there are slots got next to none of them parked. Half now leave one.

## A load pushed the hot set out

The policy judges only pages from storage. New pages always go to their homes, and each turned the node's clock, so one load replaced everything. A node now keeps new pages on probation
until they are used again, much as S3-FIFO does. Once those exceed an eighth of it, they go first. The primary could not decide that, since it sends a page before anything is known of its use.

These are the reads from storage for 20,000 lookups in a hot table of 76 MiB, with 128 MiB of remote memory, in one run each:

| After | One clock | With probation |
|---|---|---|
| A scan of 400 MB | 15 | 8 |
| A lookup in each page of that table | 1 | 3 |
| Building an index on it | 2,334 | 941 |
| Loading 200 MB | 9,654 | 117 |
| The same beside 3,000 lookups a second | 7,291 | 0 |

The price is paid by a transaction that is larger than that eighth, which probably reads its own pages back from storage. During the last load, of 20 MB a statement, storage served 11,261 pages in place of 5,395.

## Cold data and the census

A refill began only after a census had walked the whole directory. That now stops after a million pages if it has found 16,384 strays, and
does not walk at all if every node is full.

## What remains

A miss still brings 16 KiB from storage.
The directory has [an entry of its own](bounded-directory.md).
