# One long row stopped a consumer that had only the documented rights

## How it showed

An independent test of the change feed found it. A role with `REPLICATION` and `SELECT` got `53200` at a `bytea` of 15 MB, every time.

## Cause

Such a role has a reader's memory. The row's text was held in two buffers that grew by doubling and never shrank, and again in the replies.

## Fix

Each buffer gets just the room that a long change needs, and gives it back, so only two copies exist at a time.

## Tests

`test_a_consumer_with_a_readers_memory_gets_the_longest_rows` in `test/operations/test_change_feed.py`.

## Cost

None. A change whose text is more than half of a reader's memory, such as an update of that row under `REPLICA IDENTITY FULL`, needed [another fix](feed-long-change-held-twice.md).
