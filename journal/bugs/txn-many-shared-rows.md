# Beyond 32,768 shared rows, other rows were blocked

**Found by:** The manual listed it as a difference.

**How it showed:** After an INSERT of 40,000 children, a DELETE of another parent waited, against I7.

**Cause:** To bound the memory, each further hold covered a 1,024th of the table.

**Fix:** Such a hold lists its rows, by 32 more bits of their hashes (RS4 in `row_shares.h`).

**Test:** `test_who_holds_very_many_rows_holds_no_others` in `test/differential/test_shared_locks.py`.

**Cost:** Each further row counts 8 bytes of the memory for queries until its transaction ends, and 48 MiB at most.

## What remains

If that memory is refused, the hold covers its whole shard. That has no test.
