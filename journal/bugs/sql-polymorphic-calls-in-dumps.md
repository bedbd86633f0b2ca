# A dump with a polymorphic call in a table did not restore

**Found by:** An independent test of the fixes to rows and domains.

**How it showed:** A check was printed as `f((a)::anyarray)`, so the restore lacked the table and its rows.

**Cause:** The printer cast arguments to the declared types.

**Fix:** It works out what anyelement stands for, in the parameters and the result.

**Test:** `test/differential/test_rows_and_migrations.py`.

**Cost:** None.
