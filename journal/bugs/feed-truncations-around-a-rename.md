# Two truncations around a rename became one

## How it showed

An independent test of the change feed found it. The consumer got one message, under the later name.

## Cause

The reader gathers truncations, and announced the new name while the first was pending.

## Fix

It sends those first.

## Tests

`test_a_truncation_goes_by_the_name_of_its_time` in `test/operations/test_change_feed.py`.

## Cost

None.
