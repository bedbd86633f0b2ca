# The fields of rows and polymorphic results lost their domains

**Found by:** The comparison of [domains in parameters](sql-parameter-lost-its-domain.md) with PostgreSQL, and its independent test.

**How it showed:** `ROW(-1)::t`, `'(-1)'::t`, `r.v := -1` for a record or NEW, and `negated(amount)` for `anyelement` all passed a domain's check.

**Cause:** A field had only a base type, and so had `anyelement`.

**Fix:** A `CompositeField` has its domain, and the shape that each row carries keeps it. So a record knows its domains wherever it has travelled, and `domain_of_field` is gone.
`Binder::coerce` checks each conversion to a named row type, or an array of one. The instance of a polymorphic function is made for the domain. A view stores its columns' domains.
A value that has the domain already is not checked again, nor is a NULL in a record, since either may come from an outer join.

The first try made each check stable, as that of a cast is. A run beside 0.3.0 showed that indexes and generated columns with such expressions were then refused.
A check is immutable if its conditions are, and folding leaves a failing one for the row that reaches it. An upgrade then showed that an old index on a polymorphic function counted as damaged,
since its key had gained the domain's scale. `test/old_data/test_old_views.py` has one.

An independent test found three more: `view.column%TYPE`, CREATE TABLE AS from a function, and a BEFORE trigger that saw and mended a bad value.

**What remains:** The row type of a view of 0.3.0 knows no domains until the view is replaced.

**Test:** `test/differential/scripts/row_types.sql` and `test_parameters.py`.

**Cost:** Ten bytes in a row value's shape for each field with a domain. Stored rows do not change.
