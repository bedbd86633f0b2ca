# A restored view read another field of the same name

**Found by:** An independent test of the fixes to rows and domains.

**How it showed:** `x[1].a`, `(t '(1,2)').a` and `FROM CAST(...)` were printed with a field's old name.

**Cause:** The printer did not find those fields, or that call, in the text.

**Fix:** It finds chains without brackets, typed literals and any kind of call in FROM.

For `unnest` of several arrays, it builds the list of aliases array by array, since a new field shifts the columns of the next.

**Test:** `test/differential/test_rows_and_migrations.py`.

**Cost:** None.
