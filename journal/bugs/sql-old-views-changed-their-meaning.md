# The upgrade changed what views of 0.3.0 mean

**Found by:** Independent tests of the binder's fixes (binding-4) and of the upgrade (upgrade-1).

**How it showed:** A view with `VALUES (t.*, 5)` gave other columns. One with `SELECT b FROM bans() b`, for rows of one column, gave `(eve)` for `eve`.

**Cause:** A view is stored as text and bound anew. [Two](sql-star-in-values.md) [fixes](sql-row-of-one-field.md) changed what such text means, and nothing recorded
under which rules it was written.

**Fix:** `StoredView::has_standard_rows` records that, in a bit that 0.3.0 left zero. An old view is bound by the old rules, and printed so that it means the same under the new
ones and in PostgreSQL: `COALESCE(t.*)`, and `b.name`. Rewriting the stored text at the upgrade was rejected, since it takes binding, and a restored backup or a standby would need it too.

We read the binder's other changes since 0.3.0. Calls are stored by id, so new rules for overloads do not reach old views. Mended values do reach them, in columns of
the same types: templates, patterns, rounded domains and equal keys of grouping sets.

The star of a scalar function, as in `VALUES (g.*)`, got `42P01`. It is that function's one column.

**Test:** `test/old_data/test_old_views.py`, on a backup that 0.3.0 wrote; `test/differential/scripts/row_types.sql`.

**Cost:** The record of a new view has one more bit, and four bytes for each column's domain. 0.3.0 cannot read it.
