# A cascade ran the child's expressions as the session's role

## How it showed

Found by an independent test of rights. A role with REFERENCES became a superuser when the administrator deleted a parent row, through a check, a
default, a generated column or a domain. Looking for the same mistake found AFTER triggers, TRUNCATE ... CASCADE, and `set_config` and `nextval` in a check that ALTER TABLE runs.

## Cause

Only functions and materialized views ever changed the role.

## Fix

`ForeignKeyChecks::act`, TRUNCATE and `Migration` open an [`OwnerScope`](../owner-scope.md).

The first version showed the child's failing row to a caller who could not read it, since `failing_row` did not ask `may_read`. The new test caught that.

## Tests

`test_a_cascade_runs_the_childs_code_as_its_owner` and its neighbours in `test/security/test_borrowed_rights.py`.

## Cost

Each parent row of a cascade looks up up to two owners and their rights. It was not measured, and no payment has a cascade.
