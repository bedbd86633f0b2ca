# A join hashed a side that could not spill

Found by running dozens of large joins at once (known-55). They got `53200`, against M3.

## Cause

Up to 700,000 rows were hashed by a `HashLookup`. If its table finds no room it turns to an index, but a function or a side without an index has none.

## Fix

Such a side gets the join that spills from 10,000 rows on.

## Test

`Workspace.AJoinByPrimaryKeyGoesOnWithoutRoomForAHashTable`, which was an expected failure.

## Cost

That join keeps no order, and does not share its probes among workers. This was not timed.

## What remains

It is still not chosen for fewer than 5,000 outer rows, in a correlated subquery, or where the planner cannot see the size
(`Workspace.WhatCannotSpillFailsCleanlyAndGivesItsMemoryBack`).
