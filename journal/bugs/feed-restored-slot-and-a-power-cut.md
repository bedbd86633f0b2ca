# A restored slot of 0.3.0 outlived a power cut

## How it showed

An independent test of upgrades found it. All nodes were killed just after the first election of a restored cluster. The slot stayed, and its consumer missed commits.

## Cause

The record of 0.3.0 names no history. It counted as restored only on the history's first timeline, and the second start began another.

## Fix

It counts as restored while the history holds nothing but markers, in however many timelines.

## Tests

Its unit test went with `Lineage::has_begun_within`, which nothing called any more.

## Cost

None.
