# Overloads on domains were mixed up

**Found by:** An independent comparison of calls with PostgreSQL 15.

**How it showed:** `shown(cents)` was hidden by another schema's `shown(yen)`. A user's `concat(text, VARIADIC anyarray)` lost to the built-in function.

**Cause:** The choice compared base types, and took any polymorphic overload for the built-in function's equal.

**Fix:** Among overloads of the same base types, an exact match of domains wins, and otherwise the base type. A polymorphic overload is hidden only if it takes any type wherever the built-in function does.

**Test:** `test/differential/scripts/row_types.sql`.

**Cost:** None.
