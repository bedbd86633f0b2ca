# A cursor on a standby read its old snapshot through a newer schema

## How it showed

Found by an independent test of reads on standbys. A cursor's STABLE function summed a table to 100. The primary then moved the amounts to a new column, and the next FETCH gave 0. A review found the same for portals.

## Cause

Under READ COMMITTED each statement, a FETCH too, gave the session the newest schema. The function was planned again on that, and ran on the cursor's snapshot. On a primary, the cursor's locks hold such a change up.

## Fix

The session's schema follows the statement that is running (SS4 in `standby_session.h`). A cursor or portal gets that of its plan back while it goes on. So do a function's caller and a loop's query.

Two ways were rejected. Keeping the old schema while a cursor is open would read new rows through it. Failing with `40001` would let schema changes cancel reads.

## Tests

`test_a_cursor_keeps_the_schema_of_its_snapshot` in `test/operations/test_standby_reads.py`.

## Cost

After a schema change, each FETCH of an older cursor passes over the catalog's objects twice, and its functions may be planned again. They have the grants of their snapshot, as under REPEATABLE READ. A primary tests one pointer for each statement.
