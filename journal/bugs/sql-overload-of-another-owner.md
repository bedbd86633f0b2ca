# Another owner's overload failed every function that met it

**Found by:** An independent test of [the lookup of functions](sql-builtin-wins-over-the-search-path.md) (binding-5).

**How it showed:** Once a role had made `public.concat(text, text)`, the administrator's functions that call `concat` got `42501`.

**Cause:** The guard against a displaced built-in function covered every body, although only one with borrowed rights has any to lose.

**Fix:** It holds while the current role is not the session's own: under SECURITY DEFINER, at any depth, and in an owner's scope. Elsewhere the overload gets what the session's
own query would give it. Falling back to the built-in function in the guarded case was rejected: it would silently differ from PostgreSQL.

**Test:** `test/differential/test_bindings.py`. The guard's own tests are unchanged.

**Cost:** None.
