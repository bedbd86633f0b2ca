# A switchover failed short transactions that were chained, or that waited for a second connection

## How it showed

The review of the design and the tests of gateways and of users ran transactions of 20 ms across switchovers (N16). A client that ended each with `COMMIT AND CHAIN` or `COMMIT; BEGIN` got `40001`.
So did one that ran a query on a second connection while its transaction was open. The switchover took its whole second.

## Cause

The primary held the streams that were between transactions, and waited for the others. The first client was never between two. The second waited for a stream that was held.

## Fix

A block that has done nothing since its BEGIN counts as no transaction. It is held, and begins again with its modes on the next primary. So it does after a failover too.

The drain has two stages. In the first, which ends when no transaction is open or after half a second, sessions whose last request was a whole transaction go on. If one of them opens a block after all, it still gets its second.

| Option | Why not |
|---|---|
| Release all held streams now and then | Each release lets new transactions begin, which then wait for their own second connections |
| Serve everybody but those in a block that has done nothing | JDBC sends BEGIN together with the first statement, so the open transactions would never run out |

## What is left

The second connection is held if it has to log in first, or its last request belonged to a block. A handover that the primary decides on by itself does not drain at all.

## Tests

`ASwitchoverFailsNoBlockThatHasDoneNothing`, `ABlockThatHasDoneAnythingAtAllIsLost` and `ASwitchoverServesTheSecondConnectionForWhichATransactionWaits` in `src/pgwire/trunk/continuation_test.cc`.

## Cost

A switchover that waits in vain for an open transaction takes up to 1.5 s in place of one, though no client is held for longer than that.
