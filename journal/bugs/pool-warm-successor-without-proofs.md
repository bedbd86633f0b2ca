# A warm successor could not prove the copies on its memory nodes

## How it showed

`Standbys.OneZoneAfterAnotherIsLostAndStorageIsHardlyAsked` failed on `b53d6ec6` with 23 reads from storage, where it allows 19. On `b9352fc1` its three
takeovers read 1, 11 and 18 pages, and it failed on 6 of 20 seeds.

## Cause

We suspected copies that were missing or late: a directory that forgets, the paced refill, or raced fetches. A trace of each read showed none of that.
The memory nodes sent their copies, and the screen could not prove them (S2 in `pool/misses/screen.h`).

1. A root or an inner node needs a digest. The heat map named only those in the primary's cache. For those that had left it, the primary had a digest and a new standby
   never got one. Of the 30 reads above, 27 were of roots.
2. A leaf needs its parent in the cache. A scan comes by the parent once for many leaves, and proving one did not count as a use. So in a small cache the parent left,
   and the rest of its leaves came from storage. This hit any primary.

## Fix

1. The heat map also names the roots, inner nodes and allocator's pages that have left the primary's cache. The standby reads each from storage, keeps only its digest,
   and is not warm before that (WM4). It reads one again only after a change. Sending the digests would spare those reads, but a heat map is only advice.
2. The ancestors that prove a leaf are made hot.

These are the test's 60 takeovers on seeds 1 to 20:

| | Reads from storage | Median | Worst | On the test's own seed |
|---|---|---|---|---|
| Before | 785 | 7.5 | 95 | 1, 11, 18 |
| The first fix alone | 507 | 3 | 58 | 1, 2, 10 |
| The second alone | 600 | 7.5 | 47 | 4, 13, 14 |
| Both | 315 | 2 | 42 | 4, 5, 3 |

## The overlay of a large commit

On seeds 12, 13, 16 and 18 the test still exceeded its limit. Half of the 315 reads were leaves of guarded trees. A successor guards the overlay of a large commit
that has yet to be folded, and had no digests of its leaves. A standby now gets digests in three ways.

1. **It guards what its primary does (DG2).** It builds each formatted page anyway, and so only has to keep a digest when one leaves. The heat map lists the guarded trees.
   That comes up to a second late, so every new tree is presumed to be guarded until then.
2. **The heat map carries the primary's digests (WM4).** This replaces the first fix's reads from storage, and serves a standby that began after the overlay did.
   A digest now names its version, and is taken only for that one. We had held a heat map to be only advice, but its sender also writes the redo.
3. **It fetches an absent page just before that changes (RP5),** from its own memory node, while the old digest still proves the copy. A trace showed that
   after the first two steps most guarded leaves had lost their digest to an edit outside the cache.

Each row is 60 takeovers on seeds 1 to 20. Any change of timing deals the runs anew, so differences of a third mean little.

| | Guarded leaves | Roots and inner nodes | All reads | Takeovers over the limit |
|---|---|---|---|---|
| Before | 81 | 47 | 262 | 3 |
| The first | 43 | 51 | 222 | 0 |
| The first two, and a standby that reads the log every 25 ms | 82 | 69 | 308 | 2 |
| Those, and redo makes a page that needs a digest hot. Not kept | 59 | 168 | 363 | 2 |
| **All three** | 28 | 22 | 175 | 1 |

## Tests

`Screen.AParentThatProvesALeafIsKeptHot`, and those in `pool/standby/warmer_test.cc`.

## Cost

The primary looks up a digest for each absent page of a heat map, and sends 32 bytes for each that it finds. A digest takes 40 bytes of memory instead of 24.
A standby hashes the pages of guarded trees as its primary does. None of this was timed apart.

## What remains

Of seeds 1 to 40, one would still exceed the test's limit, with 33 reads. The causes that are left need the test's cache of 32 frames, but for the last:

- A leaf's parent leaves the cache while the leaf is fetched. That hits any primary.
- One step of replay formats more pages than the cache holds, and edits them again before the memory nodes have them.
- The page of secrets, which no memory node gets, is read once.

A standby without a pool of its own cannot use RP5, and has a page that changes outside its cache proven again only by the next heat map.
