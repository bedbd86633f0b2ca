# A consumer that asked for a reply got none

## How it showed

An independent test against other systems' bug reports found it. An idle subscriber with a `wal_receiver_timeout` of 5 s lost its connection again and again.

## Cause

The stream did not read the last byte of a status update, which asks for an answer at once.

## Fix

It answers with a keepalive.

## Tests

`test_a_consumer_that_asks_for_a_reply_gets_one` in `test/operations/test_change_feed.py`.

## Cost

None.
