# Pending checks, cascades and triggers did not spill

**Found by:** An independent test at the edges of size. The manual had listed it for AFTER triggers.

**How it showed:** Deleting 1.5 million parents under ON DELETE CASCADE got `53200`. So did loading as many children before their parents under a deferred key, and AFTER triggers on 300 MB of rows.

**Cause:** Five vectors held that work in the connection's memory.

**Fix:** All five are a `SpillingList`. The deferred checks and the deferred triggers had the same logic for savepoints twice, which is now `DeferredWork`.
A bit for each item stays in memory. A `TupleStore` would not do, since it ends with its statement and cannot shrink.

**Test:** `test/operations/test_large_foreign_key_work.py`. Five of its six cases fail without the fix. The sixth rolls back into a part that has spilled.

**Cost:** Beyond 32 MiB of such work, or sooner if memory is short, a statement needs the primary's disk.

**What an independent test of the fix found:** A check counted as done before it ran, and relied on a rollback. A join that reads ahead of its LIMIT drops the error of a function's SET CONSTRAINTS, so an orphan was committed. An item whose run fails now stays due. Also, a PL/pgSQL expression could not read a transition table.
