# A transaction did not see its own shared addition, and the first adder failed others

## How it showed

Found by the independent check, which ran 118 cases after an addition, with `spillway.shared_additions` on and off, and compared the answers.

1. A STABLE trigger that `SET CONSTRAINTS ALL IMMEDIATE` ran read the balance without the addition.
2. A cursor `FOR UPDATE` that was opened before the addition locked the row and showed its old balance. A client that wrote back a value computed from that would lose the addition.
3. Under load, whole pipelines of READ COMMITTED got `40001` just after a failover.

## Cause

Additions were applied when a statement's plan showed that it could see their table, and before a commit. Neither `SET CONSTRAINTS` nor a FETCH has such a plan.

A table that has had no sharer since the primary started takes a shorter way to its locks, without a savepoint. An update that was queued on that way could be overtaken by the table's first adder.
It could then neither keep the row, which the adder needs for its commit, nor give it back. Every failover and upgrade starts all tables on that way again, just when all clients come at once.

## Fix

Additions are applied where a deferred trigger fires, whatever has caused that. An update is not shared while a cursor or a portal is open on its table.
The overtaken update releases its newest lock, and takes the longer way. A savepoint around every lock would have done too, but every payment would pay for it.

## Tests

`ADeferredTriggerSeesThem`, `ALockingCursorNeverShowsTheRowWithoutThem` and `TheFirstOfATableFailsNobodyWhomItOvertakes` in `src/sql/executor/additions_test.cc`. Each fails without the fix.

## Cost

A shared addition looks through its session's open cursors and portals. It was not measured.
