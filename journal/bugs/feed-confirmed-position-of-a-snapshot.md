# A stream skipped a write if its slot had confirmed a snapshot's position

**Found by:** An independent test of the connectors (feed-3).

**How it showed:** A consumer copied a table, read its old stream up to the copy's position, confirmed that, made the table's publication and started there. A write just after the copy was in neither, and no error came.

**Cause:** A second unpublished write in one round stores nothing (FL5), so one position stands for the moments before and after it. No stream can be between the two, but a snapshot can.
The check for that was skipped at the slot's confirmed position, as if only a stream could have told it.

**Fix:** It is made there too, if a transaction that has only omissions ends at that position. No other position is ambiguous. Once a second the feed's end moves a byte past a write that stored nothing, so a consumer that has caught up is beyond it.

| Not chosen, by reasoning | Why |
|---|---|
| Check at every confirmed position | A PostgreSQL subscriber restarts at the end of its last commit. It would be refused for good after any unpublished write, once it added a publication |
| Round a confirmation down to a position that the stream has told | Whoever waits for a slot to reach `pg_current_wal_lsn()` would wait for ever |
| Store something for each unpublished write | Every payment would pay for a slot that does not want it |

**What cannot be mended:** A start before the confirmed position is moved up to it. Subscribers do that at every restart, since they confirm keepalives and restart at their last commit. The same position may have come from a snapshot, and no byte tells the two apart.

**Tests:** `test_a_slot_that_has_confirmed_a_snapshots_position_skips_no_write_after_that`, and the one after it for a consumer that must not be refused.

**Cost:** Up to 64 lookups at the start of a stream.
