# Under load a cancelled write committed

## How it showed

Found by an independent test of the wire protocol. Beside 1,000 busy sessions, 15 of 15 cancel requests were lost, and the INSERT committed.

## Cause

The connection had read the statement, and waited at the turnstile. The request began only afterwards, and took the cancellation for one that had come while the session was idle.

## Fix

The request begins when its bytes have been read. `statement_timeout` still counts only from the statement's turn.

## Tests

`Waits.ACancelRequestCountsForAStatementThatIsStillAtTheTurnstile`.

## Cost

None. One store is made earlier.
