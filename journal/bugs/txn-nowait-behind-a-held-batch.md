# A batch that a build held did not give way to NOWAIT or SKIP LOCKED

## How it showed

Suspected by the tester of the fix for [held batches](txn-payments-behind-a-held-batch.md), and shown by its fixer. Such payments were turned away for
as long as the batch was held.

## Cause

The batch looked only for those who were waiting for its locks at that moment.

## Fix

Whoever gives up on a row's lock, or on any wait, leaves a mark on the holder, which counts as a wait until its transaction ends.

## Tests

`HeldBatch.ItGivesWayToAPaymentThatWillNotWaitToo`.

## Cost

As for payments that wait. The first such payment is still turned away.
