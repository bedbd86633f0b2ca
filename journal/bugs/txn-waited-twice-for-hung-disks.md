# An INSERT was silent for 7.8 s while the keepers' disks hung

## How it showed

Found by the tester of the core. The disks of most keepers hung, and a schema change was in doubt. An INSERT whose serial column needed a new block of
numbers got its error after 7.8 s, where 5 s are promised (W5).

## Cause

Storing the counter waited 3.9 s, and the error then waited as long to be confirmed. Time that a statement has waited counted toward its patience only
from the end of the lease, and the lease held.

## Fix

Once nothing has become durable for 3 s, the log's writer says since when, and the Gate counts from then too (G4).

## Tests

`EarlyRelease.AStatementThatHasWaitedForALogThatStandsStillDoesNotWaitAgain`, and `test_a_statement_that_cannot_store_its_counter_waits_only_once`.

## Cost

A statement that was running when the log stopped may give up 3.9 s after that, where it had 3.9 s from its own end. So it already did when the lease ran out.
