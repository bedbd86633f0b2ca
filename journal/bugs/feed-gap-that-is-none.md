# A slot that is younger than its publication can stop at a gap that is none

## How it showed

An independent test of the latest fixes found it. A writer stayed open over DROP PUBLICATION, a CREATE PUBLICATION of the same name without its table, and a new slot. Its commit stopped that slot with `55000`.

## Cause

Marks and descriptions go by name, and a new slot waits only for the writers of tables that are published.

## Fix

A new slot also waits for the writers of tables whose publications this primary has dropped. Writers of earlier primaries have ended.

Without the mark, the slot would get the writer's first rows, which were captured under that name. A slot that waits for the writers of all tables would wait for jobs that have nothing to do with the feed.

## Tests

`test_a_slot_that_is_younger_than_its_publication_meets_no_gap` in `test/operations/test_changing_publications.py`.

## Cost

The primary remembers the id of each such table.
