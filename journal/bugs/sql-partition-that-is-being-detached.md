# Readers saw a partition while DETACH CONCURRENTLY waited

**Found by:** [PostgreSQL's isolation specs](../isolation-specs.md).

**How it showed:** New statements read and wrote the partition until the last user of the table had gone.

**Cause:** Every DETACH was one transaction. PostgreSQL's has two.

**Fix:** If it has to wait, it first commits that the partition is leaving (PD3). Statements on the table omit it from then on, unless their transaction already has its snapshot, or imports such a one (V10).
Any later DETACH finishes an interrupted one, and FINALIZE is accepted for that.

Hiding the partition only in memory was the other option. After a cancel its rows would have come back, so readers would have seen a state that was never committed.

**Test:** `test/sql/test_detach_concurrently.py`.

**Cost:** One bit in a partition's record. As in PostgreSQL, a DETACH CONCURRENTLY that is interrupted is not undone.
