# A dump lacked the indexes that waited for their check

**Found by:** An independent test of the upgrade.

**How it showed:** `pg_dump` exited with 0, and left out a unique index that the upgrade had not yet checked.

**Cause:** Such an index had `indisvalid` false, and `pg_dump` takes that for a failed build. Here it is still part of the schema.

**Fix:** `indcheckxmin` now says that it serves no queries.

**Test:** `test_a_dump_has_an_index_that_waits_for_its_check` in `test/old_data/released_pages/test_released_pages.py`.
