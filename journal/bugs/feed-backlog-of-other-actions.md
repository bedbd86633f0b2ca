# An older publication with fewer actions hid a gap

## How it showed

An independent test of the latest fixes found it. A slot that read an old publication of inserts and a new one of all actions got the INSERT, no DELETE and no error.

## Cause

The reader looked for a gap only if it sent nothing of the table.

## Fix

It [judges each action](feed-backlog-that-nothing-published.md).

## Tests

`test_a_backlog_that_an_older_publication_covers_in_part_leaves_no_silent_hole` in `test/operations/test_backlogs_of_new_publications.py`.

## Cost

None.
