# `max_slot_wal_keep_size` without a unit was 1,024 times too small

## How it showed

An independent test of the change feed found it. A limit of `10240`, which is 10 GB in PostgreSQL, lost a slot after 25 MB.

## Cause

The setting counted kilobytes.

## Fix

It counts megabytes. Values that are stored have their unit, and stay as they are.

## Tests

`test_a_limit_without_a_unit_is_in_megabytes` in `test/operations/test_change_feed.py`.

## Cost

None.
