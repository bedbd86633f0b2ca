# A cascade to a temporary table took the snapshot before LOCK

**Found by:** An independent test of [an earlier fix](sql-what-a-temporary-table-uses.md).

**How it showed:** After another session's DROP ... CASCADE, a REPEATABLE READ transaction missed the commit that its opening LOCK had waited for. SET TRANSACTION got `XX000`.

**Cause:** The session finished the cascade before the LOCK, and that reads.

**Fix:** In an open transaction the cascade waits for a statement that takes a snapshot anyway. A LOCK of the temporary table itself thus counts as using it, and it keeps its column until the transaction ends.

Since 0.5.0 [no cascade reaches another session's temporary table](sql-what-a-temporary-table-uses.md), and this code and its test are gone.
