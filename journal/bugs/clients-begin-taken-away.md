# A refusal or a cancel request took a BEGIN away, and the statements behind it committed one by one

## How it showed

Independent tests of pipelines found it (flight-1, flight-2, record-3, drivers-3). A client had BEGIN, INSERT and ROLLBACK in flight, each with its own Sync, and the row was stored.

## Cause

If a read ended within the request of the BEGIN, the refusal of an earlier request skipped its Execute. A cancel request that had waited for a turn or a new primary spared BEGIN only in its first step. Short memory refused BEGIN too.

## Fix

`SkippedMessages` follows what such a failure keeps from running, and opens a failed block if that would have left one open. A simple query is treated alike. A pending cancel request fails only work and a COMMIT of work, in whichever step. BEGIN has a waiver of memory.

## Tests

`LostTransactions.WhereverTheBytesAreCutARefusalTakesNoBeginAway` cuts seven shapes of request at every byte. See also `.ACancelRequestThatWaitedForANewPrimaryTakesNoBeginAway`, `QueueTimeout.*TakesNoBeginAway`, and the planted bug `skipped-begin-opens-no-block`.

## Cost

A request such as `SELECT slow(); BEGIN` that is cancelled leaves a failed block, where PostgreSQL leaves none.
