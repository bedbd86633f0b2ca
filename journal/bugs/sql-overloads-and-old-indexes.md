# An overload blocked migrations, and an index hid one on a domain

**Found by:** An independent test of the fixes to rows and domains.

**How it showed:** ALTER TYPE and LIKE got `0A000` for an old index. CREATE INDEX changed a function's result.

**Cause:** The search for overloads judged old indexes too, and gave parameters no domains.

**Fix:** Only CREATE INDEX searches, and with the domains.

**What remains:** A plain index is accepted, as in 0.3.0, and its keys come from the built-in function. A new unique index on a function that calls an overload is refused with `0A000`, like any whose function calls a user's function.
If the overload comes later, the function was not immutable. PostgreSQL then mixes keys of both meanings in one index. Ours keeps the first meaning, and no query that means the overload uses it.

**Test:** `test/differential/test_rows_and_migrations.py` and `scripts/indexes.sql`.

**Cost:** None.
