# The client of a gateway that was not heard sometimes lost its connection

## How it showed

Found by the independent check, on a busy machine. A gateway's packets to the primary were lost for 3 s, while those to the gateway arrived. The primary then ends each of its
sessions that is in the way of others, and the client should get `40001` and go on (N11). In a run with only this fault, one of 36 such sessions sent its client
`FATAL 57P01` instead. No commit was lost or repeated.

## Cause

The prober told the session to end, and then hung up on it. The first step wakes the session's thread, which could send its farewell before the second. The simulation runs
the two steps without a pause, so it cannot show this.

## Fix

The prober hangs up first.

## Tests

`ASilentSessionIsCutOffBeforeItIsWokenToEnd` in `src/sql/activity/client_prober_test.cc`.
