# Through a gateway, a statement that a switchover interrupted could fail with `57014`

## How it showed

Found by the independent check, with seed 910373 of the chaos suite. An UPDATE had run for 3 s when the primary handed over. Its client got "canceling statement due to user
request", though nobody had cancelled it. It should have run again on the next primary (N11). It was rolled back, so nothing was lost or repeated.

## Cause

A primary records each `57014` in the log, so that the next one does not run a cancelled request again. A primary that stands down cancels the tasks of its sessions, and their
statements fail with the same code. If that record still reached the log, the next primary obeyed it.

## Fix

A session whose task is cancelled records nothing. A real cancel request is recorded where it arrives.

## Tests

`AStatementThatASwitchoverInterruptsRunsAgain` in `src/pgwire/trunk/continuation_test.cc`.
