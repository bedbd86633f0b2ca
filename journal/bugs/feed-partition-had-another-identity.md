# A change that went by its partitioned table's name had the partition's identity

## How it showed

An independent test of the change feed found it. With keys on the partitions alone and `publish_via_partition_root`, a subscriber dropped updates and deletions in silence.

## Cause

The partitioned table was announced as known by its whole row, while the change held only the partition's key.

## Fix

Such a partition captures whole rows.

## Tests

`test_a_change_that_goes_by_its_partitioned_table_has_that_tables_identity` in `test/operations/test_change_feed.py`.

## Cost

Its updates and deletions store the old row.
