# A view's rows kept old fields, and had no type

**Found by:** The list of differences (known-16), and an independent test of the lookup of functions (binding-6).

**How it showed:** `to_jsonb(o) FROM one() o` lacked a column that was added later. `to_json(c) FROM cards() c` got `42725` beside a user's `to_json(card)`.

**Cause:** One list served two purposes: the names that the view's text uses, and the fields of its values. Whole rows were anonymous in views so that the two could differ.

**Fix:** `Planner::written_fields` is for names, and values always have the present fields. A ROW or a literal that is too short gets NULLs. The whole row of a relation, or of a function
that returns a named type, has that type, which replaced a special case in `Clause::stored_call`.

**Test:** `test/differential/scripts/row_types.sql` and `test_bindings.py`.

**Cost:** As in PostgreSQL, such a row does not convert to another named type: that takes `ROW(t.*)`. Views of 0.3.0 keep their anonymous rows.
