# A scan of long rows at an older snapshot did not end

## How it showed

Found by the tester of the core. An outbox had 10,000 rows of 4,200 bytes, and a client deleted the oldest and added one, 500 times a
second. A REPEATABLE READ transaction that was 4 s old had not read it after 60 s. With rows of 3,900 bytes that took 0.13 s.

## Cause

A long value lies in chunks, and each is looked up by its key. Those lookups went past [the cache of past leaves](../reading-the-past.md).
So each walked over all that had happened to the first leaf since the snapshot, which is every erasure, and that grew meanwhile.

## Fix

`Scan` and `Reader::get` look chunks up through the transaction's `PastRows`, and a `FeedScan` through one of its own. The tester's case now takes
0.18 s.

## Tests

`OldSnapshotOfLongValues.*`, for a scan, for lookups in any order, and for a feed's scan.

## Cost

Such chunks take room in that cache: 8 MiB of memory, and then a temporary file. Once it is full, at about half a gigabyte, further leaves are
walked for each chunk as before.
