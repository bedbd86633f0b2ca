# A dump or ALTER TYPE changed the meaning of a check, a default or a WHEN

**Found by:** A comparison of 130 printed checks with those of PostgreSQL.

**How it showed:** Both read the printed text back, so both stored another rule.

| Written | Printed |
|---|---|
| `make_interval(days => n)` | `make_interval(n)`, which counts years |
| `(a, b) IS DISTINCT FROM (c, d)` | `(a = c) IS DISTINCT FROM (b = d)`, and NULLIF of rows likewise |
| `ROW(a, b) IS DISTINCT FROM NULL` | `IS NOT NULL`, which asks about the fields |
| A cast to an enum or a row type, at the top or under another cast | No cast |
| A named, variadic or domain argument | No conversion, so a later overload took the call |
| `DEFAULT NULL` over a domain's default | No default |
| Anything that the analyzer could not type | The stored text, with numbers for functions and types |

**Cause:** The analyzer that prints stored text types it by rules of its own, which had not followed those of the binder.

**Fix:** It knows these forms. Text that it cannot type is printed as stored, but with names.

**What remains:** A rule that an earlier version has already changed in this way stays so, since the original was not kept.

**Test:** `test/differential/scripts/printed_checks.sql` and `stored_rows.sql`.

**Cost:** None.
