# After ADD COLUMN, a dump with a grouped view could not be restored

## How it showed

An independent test of migrations and dumps found it. A view grouped a table by its primary key. The table gained a column whose name
the view used for another table's, and `pg_restore` failed with `42803`.

## Cause

The printed query hid new and renamed columns behind a subquery, which has no primary key, no system columns and another whole row.

## Fix

The table stays, with a list of aliases: old names for renamed columns, and unused names for new ones that are in the way. A star that
would take in a new column is written out, from what the planner binds it to. The generated test found the same mistake for a function
in FROM that returns a table's rows, which gets such a list too.

The subquery remains for `(t).*`, and for a star that covers two columns of one name. Such a view still cannot be restored if it also
relies on the table's key. Nor can one that selects a renamed field from a value, as in `(f()).old_name`.

## Tests

`test/clients/test_dumped_views.py`.

## Cost

Printing a view binds it once.
