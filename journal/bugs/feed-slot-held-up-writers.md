# Making a slot held up writers

## How it showed

A review of the promises found that N7 had been narrowed for it.

## Cause

To outlast the open writers of a table, it took the lock of a sole writer. That closes the table again and again, and keeps slow writers out.

## Fix

It only watches those who hold the table when it comes (`TreeLocks::await_writers`). Later writers know the publications, and need no waiting for.

The manual also said that the first slot fails writers with an older snapshot. [An earlier fix](feed-failed-an-old-snapshot.md) had ended that.

## Tests

`test_a_slot_waits_only_for_the_writers_that_it_finds` and the test after it in `test/operations/test_changing_publications.py`.

## Cost

None. Commits still stand still for up to 20 ms where the slot begins.
