# A parameter lost its domain's check, scale and length

An independent test of the wire protocol and of drivers found it (wire-1).

## How it showed

With a domain `amount` of positive numbers with two decimals, `PREPARE charge(amount)` and then `EXECUTE charge(-50)` raised a balance, and
1.239 was not rounded. A Parse that named the domain's OID did the same. `$1::reference`, for a domain over `varchar(6)`, cut a longer text
and so matched another row, where PostgreSQL gives `22001`.

## Cause

A parameter had only a `Type`, which cannot name a domain. Each of the three ways to give it a type kept the base type alone.

## Fix

`ParameterTypes::declare` takes the domain too, and the plan keeps it, also for when it is made again. `Binder::parameter` gives each use the
domain's scale or length, and `Run::start` checks the constraints once, before anything runs. Describe names the domain, as PostgreSQL does,
since a driver may send those types back with its next Parse.

Checking at each use was the first idea. It would pass a parameter that the plan never evaluates, as behind `WHERE false`.

The generated comparison then showed two more places. An argument of a function was checked but not rounded, so `Clause::constrain` now
applies the modifier itself, for all its callers. And the columns of RETURNS TABLE, or of a table's row that a function returns, were not checked.

## Tests

`test/differential/test_parameters.py` takes seven domains through each way and each use, and compares them with PostgreSQL.

## What remains

A cast of a whole row to a table's row type, as in `ROW(-1)::t`, does not check the domains of that table's columns. A row's fields have only a
`Type`, and its text is read below the planner, which alone can evaluate a constraint. Storing such a field in the table does check it.
`pg_typeof` names the base type, which the manual lists.

## Cost

A statement without such parameters tests one empty list. An index or a stored column whose expression passes a value to a function's argument
with such a domain may hold what was computed from the unrounded value, and must be built again.
