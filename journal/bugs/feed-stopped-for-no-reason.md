# A stream was refused beside large commits, or stopped at a long prefix

**Found by:** An independent test of the connectors (feed-6, feed-7). The project had noticed the last of the three itself (known-91).

| How it showed | Cause | Fix |
|---|---|---|
| A third of the streams from `pg_current_wal_lsn()` got `55000` beside large updates of any table | The start was compared with the settled end, which a large commit holds back while later commits pass it | It is compared with the feed's end, and the stream waits for the rest |
| A message with a prefix of 30 MB gave a consumer with a reader's memory `53200` for good | Only the content was passed on without a copy | Both are |
| A slot that had caught up had already "passed" the position that `pg_logical_emit_message` returned | That was the snapshot's position | It is one byte beyond the feed's end, so no slot has reached it |

A message's true position is drawn at the commit. Other commits can therefore still take a slot past the returned one while the transaction is open, as they can in PostgreSQL.

**Tests:** `test/operations/test_failing_streams.py`, and `test_a_consumer_that_may_only_read_gets_a_message_with_a_very_long_prefix`.

**Cost:** None.
