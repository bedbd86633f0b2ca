# `tableoid` was NULL in WHERE

## How it showed

In an independent test of the changed rights, `WHERE tableoid = 'q1'::regclass` and its opposite both found no row of a partitioned table.

## Cause

The slot was filled after the partition's scan had returned a row. So the scan's own conditions saw NULL, or the partition of the previous row.

## Fix

`PartitionRows` fills it before it reads.

## Tests

`test/differential/test_partitions.py` filters each generated table by it.
