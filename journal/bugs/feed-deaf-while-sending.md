# A sender whose socket was full did not hear its consumer

## How it showed

An independent test of the change feed found it. A slow consumer with a backlog had confirmed 500 transactions three seconds before a failover, and got over 400 of them again.

## Cause

The stream listened only between batches, and a batch waited for the socket.

## Fix

It takes what the consumer has sent every 100 ms while it waits.

## Tests

`test_a_confirmation_counts_while_the_consumer_reads_no_more` in `test/operations/test_change_feed.py`.

## Cost

None. A consumer that reads nothing at all for a minute is still cut off, like any client, and resumes at its slot.
