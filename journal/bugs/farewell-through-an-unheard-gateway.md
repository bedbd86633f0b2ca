# A gateway that had paused closed its clients that were in the way of others

## How it showed

Seed 11036597 of the simulation failed on 0.5.0, and the independent test of clients' records showed it on real processes. A gateway was silent for 3 s, while one of its clients held a row that others wanted. When it came back, that client's connection closed without a word.
An earlier independent check had once seen `57P01` in the same case. The client should get `40001` and go on (N11).

## Cause

The primary hangs up on a silent blocker. For a stream that meant that the session had ended for good, even if only its gateway had been silent. And the prober told the session to end before it hung up, so on another thread a farewell could slip out.

## Fix

Such a stream is closed with leave to resume, and the prober hangs up first. Both were in [the work that was set aside](../work-set-aside.md).

## Tests

`ASessionThatWasEndedForItsGatewaysSilenceGetsNone` in `src/pgwire/trunk/farewell_test.cc`, and `ASilentSessionIsCutOffBeforeItIsWokenToEnd` in `src/sql/activity/client_prober_test.cc`.
