# CREATE AGGREGATE reached a function in a schema without USAGE

## How it showed

Found by an independent test of rights. A role named such a function as its aggregate's `sfunc`, and so read a closed table.

## Cause

The planner notes USAGE as a requirement of its plan, and DDL binds in a plan that never runs. Declared types, `%TYPE` and casts to `regclass` and its kin never asked.

## Fix

Each of those lookups checks USAGE. One check inside `SearchPath` was considered, and not built: users share plans, and with them search paths, so it would have to be part of every plan's key.

## Tests

`test_no_name_is_looked_up_in_a_schema_without_usage` in `test/clients/test_privileges.py`.

## Cost

None.
