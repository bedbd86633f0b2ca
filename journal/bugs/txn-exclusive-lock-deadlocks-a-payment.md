# A waiting LOCK IN EXCLUSIVE MODE made a payment fail

**Found by:** An independent test of the latest fixes.

**How it showed:** A transaction inserted a child, and got `40P01` as it updated the parent.

**Cause:** Since [an earlier fix](txn-exclusive-lock-and-new-children.md), LOCK kept the table while it waited for `new_children`.

**Fix:** It waits for either lock without the other, and then only tries the other.

**Test:** `test_a_waiting_exclusive_lock_lets_a_payment_finish` in `test/differential/test_shared_locks.py`.

**Cost:** Beside steady writers of the parent and separate writers of children, LOCK may need any number of turns.
