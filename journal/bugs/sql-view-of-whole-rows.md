# DROP COLUMN CASCADE dropped a view that used only the whole row

**Found by:** The manual listed it.

**Cause:** A whole row marks every column as used, and a view's dependencies are the used columns.

**Fix:** DROP COLUMN binds each such view once more, with NULLs in place of whole rows, and sees whether the column is still used (`view_columns.h`).
That serves the views of every version, and no record changes. A view that only counts the fields of the row type, as `(t).other` does, can
neither stay nor be shown to need the column. CASCADE now gives `0A000` for it, and drops nothing.

**Rejected:** Storing exact dependencies. Old views would need the same binding anyway, and ALTER TYPE relies on the wide ones to refuse a change under a whole row.
Also rejected was to bind the view without the column and see if that works: a name then finds a column of an outer query, silently.

**Test:** `test_dropping_a_column_takes_only_the_views_that_name_it` in `test/differential/test_what_definitions_name.py`.
