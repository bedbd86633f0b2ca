# A grouping of long values failed instead of spilling

## How it showed

DISTINCT or GROUP BY over 150 values of 3 MB was `53200`, while ORDER BY of the same worked.

## Cause

`CombinedRuns` merged 32 runs or more at once, and the reader of each holds a whole record.

## Fix

It merges no more runs at once than there is memory for, by the rule that the sorter has.

## Tests

`test_a_grouping_of_long_values_spills_as_a_sort_does` in `test/sql/test_grouping.py`.

## Cost

More passes over the temporary files while memory is short.
