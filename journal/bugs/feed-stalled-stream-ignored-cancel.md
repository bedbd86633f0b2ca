# A stream whose consumer did not read ignored a cancel request

## How it showed

We found it while testing [messages that leave in pieces](feed-long-change-held-twice.md). After `pg_cancel_backend` the slot stayed active, also without that change.

## Cause

The stream waited for its write in steps of 100 ms, and `wait_interruptibly` looks for an interrupt only between two such steps of one call.

## Fix

`Link::await_write` looks after each step.

## Tests

`test_a_stream_is_cancelled_within_a_long_value_that_nobody_reads` in `test/operations/test_feed_values.py`.

## Cost

None.
