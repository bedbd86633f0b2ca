# A BEFORE trigger of a cascade ran as the session's role

## How it showed

The manual listed it as a difference from PostgreSQL. An independent reading of the promises found that it breaks N6.

## Cause

That of [the child's expressions](rights-cascade-ran-as-the-caller.md).

## Fix

The same scope.

## Tests

The case `before row` of `test_a_cascade_runs_the_childs_code_as_its_owner` in `test/security/test_borrowed_rights.py`.

## Cost

A trigger that records `current_user` sees the table's owner. `session_user` still names the client.
