# A cascade lent the child's owner's rights to the caller's table

## How it showed

In an independent test of the changed rights, a child's trigger ran `INSERT INTO log`. The caller made its own `log`, with `DEFAULT setval(...)`, and so
rewound a sequence on which it had no right. It was never released.

## Cause

Only functions counted as planted, and AFTER triggers fired as the child's owner.

## Fix

An AFTER trigger fires as the caller, as in PostgreSQL 15. Doing that always would let a child's owner become a superuser. So a caller that could become the
owner anyway steps down to it, and borrows nothing.

BEFORE triggers must run as the owner. A plan notes what it found by the search path, and what its stored expressions use. In an `OwnerScope`, it is
refused if the first is the caller's and the second is not.

## Tests

`test_the_callers_own_expressions_do_not_get_the_owners_rights` and `test_an_after_trigger_of_a_cascade_borrows_no_rights` in `test/security/test_borrowed_rights.py`.

## Cost

Each statement tests one more pointer. Between two ordinary roles, the child's owner gets the caller's rights in an AFTER trigger, as in 0.3.0 and PostgreSQL 15.
The notes are kept for the whole plan, so a BEFORE trigger that reads the caller's view by a bare name, and calls a volatile or stored function in the same statement, is refused.
