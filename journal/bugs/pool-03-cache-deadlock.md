# A small cache deadlocked for good under a crowd of clients

## How it showed

With 300 clients and a cache of 256 KiB, or 1,500 and 1 MiB, throughput fell to zero and stayed there after all had left. Logins
hung, and `status` said Healthy.

## Cause

Widening a resident slice takes a second frame. The task kept the slice pinned while it waited for one, with no deadline. Once such
slices filled the cache, nobody could have a frame. Where the pages came from storage the slices could not leave either, since they
were being fetched, and the reads failed after 4 s.

## Fix

Nobody keeps the wanted page pinned while waiting for a frame (L5 in `loader.h`). A copy from storage waits 0.1 s for one, and then
ends its fetch as a copy from a memory node does. Any wait for a frame fails once no page at all has left for 4 s (E4 in `evictor.h`).

## Tests

`Slices.ACrowdThatWantsMoreOfEverySliceInTheCacheIsServed` and `test/pool/test_cache_deadlock.py`.

## Cost

While the cache has no room, a page may be read from storage twice. A miss that used to wait for as long as the whole cache stood
still now gets an error after 4 to 8 s.
