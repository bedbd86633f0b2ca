# A new child went to the row that had taken its parent's key

**Found by:** An independent test of isolation and locks.

**How it showed:** An entry for Bob was committed as Carol's, who had got his key while the INSERT waited, or since its REPEATABLE READ snapshot.

**Cause:** The check asked only whether the key existed, now and in the snapshot.

**Fix:** `ForeignKeyChecks::has_parent` also asks whether it was erased in between, and then gives `40001`. Under READ COMMITTED PostgreSQL gives `23503`, which would say that a parent is missing although one is there.

**Test:** `test_a_child_does_not_go_to_the_row_that_took_its_parents_key` in `test/differential/test_shared_locks.py`.
