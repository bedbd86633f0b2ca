# A generated column in a partition's key shifted a subscriber's values

## How it showed

An independent test of the latest fixes found it. With `publish_via_partition_root`, a subscriber stored the generated value in the next column. No release had this bug.

## Cause

A generated column was sent if it was in the key. The description asked the partitioned table's key, and the row the partition's.

## Fix

No generated column is sent, so the list of columns depends on no key. A table with one in its key is known by its whole row, since the rest of the key need not be unique.

## Tests

`test_a_table_with_a_generated_column_in_its_key_is_known_by_its_other_columns` in `test/operations/test_change_feed.py`.

## Cost

Updates and deletions of such a table store the old row.
