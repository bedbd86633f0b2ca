# Cascades that PostgreSQL allows got 42501

## How it showed

An independent test of the changed rights found two. A child's check reached the caller's function by its qualified name, and the administrator's AFTER trigger
on another's table wrote the administrator's log. It was never released.

## Cause

Every function of the caller's counted as planted, however it was named. And the trigger fired as the table's owner, whoever had written it.

## Fix

A qualified call is not planted, unless a view or a default makes it. An AFTER trigger whose function's owner has the caller's rights fires as the caller.

## Tests

`test_a_trigger_in_a_cascade_may_use_what_is_harmless_or_named_in_full` and `test_the_administrators_own_after_trigger_fires_as_the_administrator` in
`test/security/test_borrowed_rights.py`.

## Cost

As in PostgreSQL 15, a child's owner can attach a trigger function of the administrator's that it may execute, and that fires as the administrator.
