# A publication that was dropped and made again left a silent hole

## How it showed

An independent test of the change feed found it. A row that was written between `DROP PUBLICATION` and `CREATE PUBLICATION` never reached the subscriber, which went on without an error.

## Cause

A stream checked the names of its publications only once, in the present schema, and nothing is captured for a table without one.

## Fix

A transaction that drops a publication, and does not make it again, leaves a mark in the feed. A consumer of that publication gets `55000` there, with the position from which it could go on.

## Tests

`test_a_publication_that_was_gone_for_a_while_leaves_no_silent_hole` in `test/operations/test_changing_publications.py`.

## Cost

The consumer stops even if nothing was written in between, since the feed cannot know that.
