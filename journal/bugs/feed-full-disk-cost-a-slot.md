# A disk that was full for a moment could cost a slot

## How it showed

The developers had noted it from reading the code. With one store's disk filled, `safe_wal_size` fell to 1 GiB at the next reading, and a slot further behind would have been lost for good.

## Cause

The default limit followed the last single reading of the free disk.

## Fix

It follows the most of the last 60 readings, which is five minutes. The record keeps that figure, rounded up to a GiB, as a new primary's first reading, since a full disk and a failover may well come together.

## Tests

`test_a_disk_that_is_full_for_a_moment_does_not_lower_the_limit` in `test/operations/test_lost_slots.py`, and `DiskRoom.ShrinksOnlyOnceAllRememberedReadingsAgree`.

## Cost

If something else fills a disk for good, the backlog gives way five minutes later.
