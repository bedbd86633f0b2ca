# A write that failed had already sent its RETURNING rows

**Found by:** Trying other projects' bug reports on drivers that take the first row for the answer.

**How it showed:** `INSERT ... RETURNING id` with a missing parent sent the id, and then `23503`. psycopg's `stream()` gave the id and did not raise.

**Cause:** Each row went to the client as it was written. Foreign keys and AFTER triggers run at the statement's end, and a later row may fail too.

**Fix:** `Run` keeps the rows of a statement that changes rows in a `TupleStore`, and gives them out once the statement has finished (U3 in `run.h`).
A portal that is fetched in parts uses the same store, so it now spills where it got `53200`.

**Rejected:** Cutting the reply buffer back on an error. It costs nothing, but mends only results under 32 KiB, which have not been sent yet.

**Test:** `test/differential/test_failed_writes.py`.

**Cost:** A copy of each returned row, which was not timed. A statement without RETURNING pays one test of a flag.
