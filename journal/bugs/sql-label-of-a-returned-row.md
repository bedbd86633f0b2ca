# Rows of RETURN NEXT kept a label that the function then renamed

**Found by:** An independent test of rows and migrations.

**How it showed:** The function's caller got a label that no longer existed.

**Cause:** A value holds its label, and a function's rows are stored until it ends.

**Fix:** If the schema has changed since the call began, they get their present labels as they are read, as a cursor's do.

**Test:** `test_returned_rows_follow_a_renamed_label` in `test/differential/test_rows_and_migrations.py`.
