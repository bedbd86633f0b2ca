# An array's element lost its domain

**Found by:** An independent test of the fixes to rows and domains.

**How it showed:** `abs((ARRAY[c])[1])` called the base type's overload, and a polymorphic function over `ARRAY[c]` could return a value that breaks the domain.

**Cause:** No array type can name a domain.

**Fix:** An expression has a second domain, for its elements. It travels with the first as `Domains`, and `deduce_domain` serves built-in and stored polymorphic calls alike.
A flag in the one number would have travelled by itself, but every place that stores a domain would have had to strip it.
The first try left out `anyarray` parameters, so `$1[2]` was checked as a new value, and a missing element broke a NOT NULL domain. Sets and users' aggregates had lost their domains too.

**What remains:** An array of a domain still cannot be declared, so a column, a field or a variable that takes such an array has the base type.

**Test:** `test/differential/scripts/domains.sql`.

**Cost:** Four bytes in an expression.
