# A dumped view named fields that had been renamed

**Found by:** The generated test of [dumped views](sql-grouped-view-cannot-be-restored.md).

**How it showed:** After RENAME or ADD COLUMN, the restore of `(f()).name`, `ROW(1)::t` or a grouped `(t).*` failed, and `(f()).*` gave other columns.

**Cause:** The printer knew no place in the text for these. PostgreSQL's parser gives none for a field's name.

**Fix:** `ast::FieldSelect` has the place of its operand and its ordinal, from which the printer finds the token. An output keeps its name by an alias. `.*` is written out, and
short rows get NULLs.

**What remains:** SQL cannot write a call of `f(anyelement)` that a later `f(int)` does not take, so a printed view calls the latter.

**Test:** `test/clients/test_dumped_views.py` has ten more views, and restores them here and in PostgreSQL.

**Cost:** None.
