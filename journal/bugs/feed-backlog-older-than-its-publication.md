# A subscriber that moved to a new publication lost its backlog in silence

## How it showed

An independent test of the latest fixes found it. After `ALTER SUBSCRIPTION ... SET PUBLICATION`, the pending transactions from before that publication were skipped and confirmed.

## Cause

The reader could not tell a publication that left a table out from one that did not exist yet.

## Fix

A table's description lists all publications of its time. The stream fails with `55000` at a change that it would skip, if a publication that has the table at the stream's start did not exist then.
A mark at CREATE PUBLICATION would come after the skipped changes.

## What is left

A change that no publication captured, or that 0.3.0 captured, needed [another fix](feed-backlog-that-nothing-published.md).

## Tests

`test_a_backlog_that_is_older_than_its_publication_leaves_no_silent_hole` and the one after it in `test/operations/test_changing_publications.py`.

## Cost

A description holds the name of each of its database's publications.
