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

## What an independent test of the fix found

- recheck-1, new: every field of a row variable was checked, also the NULLs that stand for no row. So a FETCH loop over a NOT NULL domain failed at its
  end. A value that has the domain already, and a NULL for a variable, now pass.
- recheck-3, new: the Normalizer's stand-ins for literals were checked at the start too, even in a branch that was never taken.
- recheck-4: an assignment to a row variable's field was not checked, and a parameter got its domain only from a cast. It now also gets it from a column
  or an argument.
- recheck-2, new: [indexes of 0.3.0 disagreed with the rounded argument](repair-expression-changed-its-value.md).

## Tests

`test/differential/test_parameters.py` takes seven domains through each way and each use, and compares them with PostgreSQL.

## What remains

A cast of a whole row to a table's row type, as in `ROW(-1)::t`, does not check the domains of that table's columns. A row's fields have only a
`Type`, and its text is read below the planner, which alone can evaluate a constraint. Storing such a field in the table does check it.
Nor are a polymorphic result, a field of a `record` variable or one element of an array field checked. `pg_typeof` names the base type, which the manual lists.

## Cost

A statement without such parameters tests one empty list. A stored column whose expression passes a value to a function's argument
with such a domain keeps what was computed from the unrounded value.
