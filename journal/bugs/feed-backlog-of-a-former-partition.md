# A new publication skipped a former partition's backlog

## How it showed

An independent test of the latest fixes found it. After DETACH PARTITION, an old slot that read a new publication of the table got no row and no error.

## Cause

The reader looked for the partition among the publication's present tables.

## Fix

It asks the publication about the table and its partitioned table as they were at the time of the change, by [one rule](feed-backlog-that-nothing-published.md). That covers dropped tables too.

## Tests

`test_the_backlog_of_a_partition_leaves_no_silent_hole` in `test/operations/test_backlogs_of_new_publications.py`.

## Cost

None.
