# Under ON UPDATE CASCADE, a trigger's WHEN and a statement's trigger ran as the session's role

## How it showed

Found by an independent review of the design.

## Cause

That of [the child's expressions](rights-cascade-ran-as-the-caller.md).

## Fix

The scope opens before `ReferentialAction::begin`, and lasts for all the children of one parent.

## Tests

The cases `when` and `before statement` of `test_a_cascade_runs_the_childs_code_as_its_owner` in `test/security/test_borrowed_rights.py`.

## Cost

None of its own.
