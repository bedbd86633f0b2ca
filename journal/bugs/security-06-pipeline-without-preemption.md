# A pipeline of SET TRANSACTION tripped the watchdog

## How it showed

A read-only user prepared `SET TRANSACTION` with 9,999 modes, and sent it a hundred times in one pipeline.

## Cause

Each change of a setting searches the earlier ones. Neither that nor the loop over a connection's messages had a
preemption point.

## Fix

Both have one now.

## Tests

`test_a_pipeline_of_settings_does_not_trip_the_watchdog` in `test/security/`.

## Cost

A subtraction and a branch for each message. It was not measured.
