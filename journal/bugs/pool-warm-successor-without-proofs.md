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

## Tests

`Warmer.RootsThatHaveLeftThePrimarysCacheAreReadOnceForTheirDigests` and `Screen.AParentThatProvesALeafIsKeptHot`.

## Cost

The primary looks up a digest for each absent page of a heat map, and a new standby reads more inner nodes. Neither was timed.

## What remains

On seeds 12, 13, 16 and 18 the test would still exceed its limit. Of the 315 reads:

- 155 are leaves of guarded trees, up to 34 in one takeover. Without them only seed 16 would fail. A successor guards the overlay of a large commit that has yet to be folded,
  and has no digests of its leaves. A standby would have to build every page of every layer to have them.
- 65 still lost their parent, in a cache of 32 frames.
- 51 are roots and the like without a digest. A standby loses one when the page changes outside its cache, until the next sweep.
- 43 are the page of secrets, which no memory node gets, and one page was read twice.
