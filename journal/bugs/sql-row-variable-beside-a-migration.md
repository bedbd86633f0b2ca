# A function that waited for a migration filled the old row type

**Found by:** An independent test of clients beside migrations.

**How it showed:** `SELECT * INTO w` for `w wallet%ROWTYPE` put the tier into `w.balance`, or rounded it to the old scale, and that was committed.

**Cause:** Each statement of a call is planned for the newest schema, but its variables kept the fields of the call's start.

**Fix:** A statement binds a row variable's present fields, and the frame moves the values that it holds by their columns' numbers (FR4). A caller finds a result's fields by their old places,
so such a function gets `40001` if those have changed. Giving `40001` for variables too was rejected: a DO block that alters the table itself would get it at every try.

A variable of `column%TYPE` keeps the type of the call's start, as in PostgreSQL (`scripts/renamed_labels.sql`). Moving the values caused [another bug](sql-held-field-became-null.md).

**Test:** `test/sql/test_functions_beside_migrations.py`, and the end of `test/differential/scripts/row_types.sql`.

**Cost:** A comparison of two pointers for each call and each assignment.
