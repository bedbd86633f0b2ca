# REFRESH needed rights that PostgreSQL does not ask for

**Found by:** An independent test of rights.

**How it showed:** Not even the administrator could refresh a view whose owner lacked DELETE or INSERT on it, or USAGE on its schema.

**Cause:** The view is filled by a DELETE and an INSERT that run as its owner.

**Fix:** Those two ask for no right on the view or its schema. What the query reads is still checked.

**Test:** `test_a_refresh_needs_no_right_to_write` in `test/differential/test_privileges.py`.
