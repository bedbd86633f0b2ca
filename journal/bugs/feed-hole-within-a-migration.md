# A publication that one transaction made anew, or that DROP OWNED dropped, left a silent hole

## How it showed

An independent test of the latest fixes found it. The consumer lacked the rows that were written while the publication was gone, and got no error.

## Cause

A transaction left no mark if the name existed again at its commit. DROP OWNED drops through the code for dependents, which noted nothing.

## Fix

Both ways of dropping note it. A statement that may write to a table of a publication that its transaction has dropped, and not yet made again, gets the transaction marked (GA4).
Marking every such transaction would stop consumers at the common migration that only alters a table in between.

## Tests

`test_drop_owned_leaves_no_silent_hole` and the three after it in `test/operations/test_changing_publications.py`.

## Cost

A write in between counts even if it changes no row or is rolled back. A session that has captured changes looks at an empty list for each table that a statement writes.
