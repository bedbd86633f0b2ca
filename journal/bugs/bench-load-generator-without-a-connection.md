# The load generator crashed under overload

## How it showed

Once, in a run with faults at a rate that the cluster could not carry.

## Cause

A payment whose answer was lost is sent again, and may get `23505`. It then counts as done. If the ROLLBACK after that timed out, the connection was gone, and only failed transactions reconnected.

## Fix

A client reconnects whenever it has no connection.

## Test

`test_it_goes_on_if_it_then_loses_the_connection_at_the_rollback`.
