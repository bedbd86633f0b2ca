# After a handler had caught an outage, commits were acknowledged before they were durable

## How it showed

Found by an independent test that recorded clients under faults. A procedure raised notices inside `EXCEPTION WHEN OTHERS` while storage was away.
It was later acknowledged while no keeper ran, and after a crash none of its updates was there. A query behind such a call showed a commit that never lasted.

## Cause

The notices filled the buffer of replies, so the session confirmed in mid-statement. The refusal was thrown as an ordinary `SqlError`, and the handler caught it.
The `Responder` had meanwhile switched its check off, so that the error could get out, and relied on the exception to end the statement.

## Fix

No state skips the check. A refusal stands until the session has disowned what was dropped, and the error then passes because it depends on nothing (O4 in `responder.h`).
The statement ends by a `ClientFailure`, which is no `SqlError`, so none of the clauses that catch those can see it. The same goes for a commit in doubt and a broken connection.
A CHECK stops a session that runs or commits anything in between (B4 in `transaction_block.h`).

A standby's gate also forgot a revoked snapshot once it had reported it. It keeps refusing until the session has disowned its reads (G7 in `gate.h`).

Making class 53 uncatchable was rejected: handlers are not the only ones that [drop errors](gate-lookahead-dropped-errors.md), and a full temporary disk is theirs to catch.
By reading, a failed spill of a write set needs nothing, since its rows stay in memory until all have been staged. A cursor that has failed cannot be fetched again.

## Tests

`Confirmation.NoHandlerOrLimitSwallowsARefusal` and the two after it. The simulation's transfers run such a handler behind a third of their reads, and before a tenth of their commits.
With the old `Responder`, three seeds among the first 630 fail.

## Cost

Two tests of a flag for each statement. A procedure that catches everything ends at an outage, if it has replies to send.
