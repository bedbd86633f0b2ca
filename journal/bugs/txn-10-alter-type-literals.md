# After ALTER TYPE, a check or a default meant something else

## How it showed

`CHECK (amount <= '500')` let 1000000 in once `amount` was text. A bound of noon became midnight when a timestamp became a date. And
`amount / 2` began to round when a numeric became an integer.

## Cause

Definitions are stored as text, in which literals and implicit casts have no type. They were bound anew over the new column.

## Fix

Before a column gets another type, its default and the checks that read it are replaced by the text that the catalog shows for them,
which names every type. PostgreSQL does the same with a check, so the result, or the refusal, is the same as there.

A definition that an earlier ALTER TYPE has already changed keeps the meaning that it has now.

## Tests

`test/schema_changes/test_alter_type_literals.py`, `test/differential/scripts/new_types.sql`, and
`test_checks_after_a_change_of_type` in `test/differential/test_catalog.py`, which tries generated checks.

## Cost

None known.
