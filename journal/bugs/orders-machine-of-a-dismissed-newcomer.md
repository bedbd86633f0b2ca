# A dismissed newcomer that came back with an empty directory was not listed

## How it showed

An independent test of orders drained a keeper that had no vote yet, wiped its directory and started it again. `status` never showed it.

## Cause

The order book frees a dismissed name once a record with another id bears it. But it was given no record of a keeper whose name counted as removed.

## Fix

It is given those records too. One frees the name unless its own id has been dismissed or retired, so an old directory that boots again stays hidden.

## Test

`test/operations/test_machine_of_a_dismissed_newcomer.py`.

## Cost

None.
