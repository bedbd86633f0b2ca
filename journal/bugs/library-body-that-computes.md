# A body that computed left other threads' commits in doubt

## How it showed

An independent test of the embedded library found it. Beside a body that computed for 5 s, commits got `outcome_unknown`.

## Cause

Bodies were dealt to all workers, also to those of the keeper and the page store.

## Fix

The storage node has workers of its own, and a body goes to the worker with the fewest calls.

## Tests

`test_commits_succeed_beside_a_body_that_computes_for_seconds` in `test/clients/test_library.py`.
It had also taken the library's log for failures. Without that mistake it still fails on the old code.

## Cost

Three more threads for each embedded database.
