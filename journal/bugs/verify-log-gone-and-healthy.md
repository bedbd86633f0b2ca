# `status` stayed Healthy when a keeper's log was gone

## How it showed

Found by an independent test of the operator's commands. `verify` had found that a segment was removed under a running keeper.

## Cause

The finding went only to whoever had asked.

## Fix

The keeper remembers it, and `status` names the node and the remedy, as for a file of pages. That remedy is still a restart.

## Tests

`Verify.NamesAFileOfPagesOrOfTheLogThatWasReplacedByAnotherOfItsSize`.

## Cost

None.
