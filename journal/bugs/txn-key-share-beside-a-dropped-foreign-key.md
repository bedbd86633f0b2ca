# FOR KEY SHARE returned a row that it did not hold

**Found by:** An independent test of the latest fixes.

**How it showed:** A transaction dropped the last foreign key and deleted a parent. Another's FOR KEY SHARE returned that row at once.

**Cause:** [An earlier fix](txn-key-share-behind-an-update.md) counts on a parent's removers to leave holds. The remover's plan knew no foreign key, and left none.

**Fix:** Whatever removes a foreign key sets its parent's `has_shared_rows`, in `CatalogView::write_record`.

**Test:** `test_key_share_waits_for_a_remover_that_has_dropped_the_last_foreign_key` in `test/differential/test_shared_locks.py`.

**Cost:** Until the process ends, writers of that table look for sharers, as after any FOR SHARE. It was not measured.
