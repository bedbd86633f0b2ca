# A very long change stopped a consumer that may only read

## How it showed

Independent tests of the change feed found it. An update of 15 MB under `REPLICA IDENTITY FULL` gave `53200`, and so did two rows of 16.7 MB in one transaction.

## Cause

The change was copied into its message and then into the replies, while room for the next was already reserved.

## Fix

The message points into the change, and leaves in pieces of 1 MiB. Room for the next change is made only when that is read.

## Tests

`test_a_consumer_with_a_readers_memory_gets_the_longest_rows` in `test/operations/test_change_feed.py`, and `test_a_consumer_that_may_only_read_gets_several_of_the_longest_rows` in `test/operations/test_feed_values.py`.

## Cost

A stream that is cancelled within such a message is closed without an error message.
