# A user's overload of to_json or concat was never called

## How it showed

An independent test of queries found it. `to_json(card)` was written to leave out the card's number, but the built-in function ran.

## Cause

Built-in functions that are bound by code of their own had no parameters to compare, and so were made to win.

## Fix

`stand_ins_for` gives them PostgreSQL's parameters, and they take part in the same choice as the others. The guard of
[the search path's fix](sql-builtin-wins-over-the-search-path.md) covers them too.

## Tests

`test/differential/test_function_lookup.py`.

## Cost

None unless a user's function has such a name.
