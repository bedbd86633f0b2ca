# `UNLISTEN *; LISTEN jobs` in one transaction lost notifications

## How it showed

An independent test of the drivers found it. What came while that transaction was open was never delivered. PostgreSQL delivers it.

## Cause

The commit applied its requests one by one. The first dropped the unread entries, and the second began at the end of the queue.

## Fix

Only the last request for each channel counts.

## Tests

`Confirmation.AChannelThatATransactionLeavesAndJoinsAgainLosesNothing`.
