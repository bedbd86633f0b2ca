# A build never ended beside writers whose timeout cut every wait short

## How it showed

Found by the fixer of [txn 9](txn-09-build-starved-by-writers.md), and a known issue at `3e16284`.
Three clients with a `statement_timeout` of 100 ms updated rows faster than ADD CHECK could check them. It had not ended after 30 s.

## Cause

Writers are slowed after their commit, and a timeout or a cancel request must end that wait. Each then came back with its next commit.

## Fix

The table remembers the longest wait that has been cut short. Until the writers are let go, longer waits then begin before the commit, for
twice that time (BP4 in `txn/trees/back_pressure.h`). An impatient writer fails there with `57014`, and has changed nothing. A patient one
outlasts it and commits, so no lock is held for the whole of a build.

A debt for each session was rejected: a client can reconnect, and behind a pool it would fall on somebody else's payment.

## Tests

`Online.WritersThatCutTheirWaitsShortSoonCommitNothingUntilTheyAreLetGo`, and the case `impatient` in
`test/schema_changes/test_build_starved_by_bulk_updates.py`.

## Cost

While a build has to slow its writers, those with a timeout shorter than their wait fail, where they used to commit. That can hit small
commits too, if they alone outrun the build. And after one wait has been cut short, the others who are slowed hold their locks for twice as long as it lasted,
unless [somebody waits for them](txn-payments-behind-a-held-batch.md).
