# A newcomer was said to have left while it got its vote, and came back under a new primary

## How it showed

An independent test of the operator's tools found it. `drain-storage NEW` and `replace-storage OLD --with NEW` both succeeded. And a database node that was added later listed a dismissed newcomer as down.

## Cause

The command decided by its own survey, and told only the database nodes that there were. The book of orders knew nothing of it.

## Fix

The dismissal is an order, which the primary checks against the others and stores as done. No replacement may use that directory afterwards. It removes a name only while no other directory bears it,
since a newcomer may have had the name of a keeper.

## Tests

The first two of `test/operations/test_orders_that_meet.py`.

## Cost

A dismissal needs room in the log. A dismissed newcomer needs an empty directory to be used after all.
