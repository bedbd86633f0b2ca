# Beside a switchover, `verify` called a sound log damaged

## How it showed

Found by an independent test of the operator's commands. It said "it is damaged at position" of a sound disk.

## Cause

A keeper sends nothing if it has adopted a new writer during its read. Every empty answer was taken for damage.

## Fix

After an empty answer it asks the keeper for its epoch and its start. It reads again if the first has changed, and goes on if that log has been freed.

## Tests

`Verify.CallsNoLogDamagedThatIsReadWhileANewWriterComes`.

## Cost

None.
