# Payments waited for seconds behind the row locks of a batch that a build held

## How it showed

Found by the tester of the fix for [impatient writers](waits-impatient-writers.md), which had caused it. An import with a timeout of 4 s was
held for ADD CHECK. A payment to a row of another batch then took 4.5 s.

## Cause

Once a wait had been cut short, every slowed writer waited for twice as long before its commit, with its locks.

## Fix

That wait ends as soon as anybody waits for one of the writer's locks (BP5 in `txn/trees/back_pressure.h`). A writer whose timeout would have
come first fails at once, so it gains nothing. Any other commits. A client that cancels cannot be told from a patient one beforehand, so after
three have got through in this way and cancelled, those who are in somebody's way fail with `40001`.

## Tests

`HeldBatch.*` in `txn/online/online_test.cc`.

## Cost

`57014` can come before the time is up. After those three cancel requests a patient batch can get `40001`, until the writers are let go.
