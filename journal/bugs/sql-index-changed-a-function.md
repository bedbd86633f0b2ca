# CREATE INDEX changed what a function returns

**Found by:** An independent test of the upgrade (upgrade-4).

**How it showed:** `key_of` called a user's `lower(varchar)`. With an index on it, it called the built-in one, and a unique index took a duplicate.

**Cause:** An index takes in the function's body as stored text, where names mean only built-in functions. Queries take it in too, to match the index.

**Fix:** `calls_an_overload` binds the body as a call would. Then CREATE INDEX gets `0A000`, as for any body that calls a user's function, and a query calls the function.

**What remained:** An index that is older than the overload. See [sql-unique-index-and-later-overload.md](sql-unique-index-and-later-overload.md).

**Test:** `test/differential/test_bindings.py`.

**Cost:** Planning binds such a body twice.
