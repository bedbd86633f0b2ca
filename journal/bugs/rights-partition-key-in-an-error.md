# "No partition found" showed columns that the role could not read

## How it showed

Found by an independent test of rights, with `UPDATE (region)` on a table that was partitioned by `(region, number)`.

## Cause

`fail_no_partition` did not ask what the role may read.

## Fix

Every error that shows a row's values asks `SessionRights::may_read`.

## Tests

`test_an_error_shows_no_partition_key_that_the_role_may_not_read` in `test/security/test_borrowed_rights.py`.

## Cost

None.
