# A new user read every table, and a writer could drop any

## How it showed

The manual listed it as a difference from PostgreSQL. An independent reading of the promises found that it breaks N6: `CREATE USER` with only a
password implied `pg_read_all_data`, and `pg_write_all_data` could alter and drop any table.

## Cause

"Basic users" kept the scripts of 0.2.0 running.

## Fix

They are deleted. Existing writers [go on writing rows](../privileges.md#users-of-earlier-versions).

## Tests

`test_a_new_user_may_do_just_what_it_may_in_postgres` in `test/clients/test_privileges.py`, and `test/old_data/test_old_roles.py`.

## Cost

Scripts must grant what they relied on. A reader's transactions are no longer read-only, so it may use what PUBLIC has, such as temporary tables and
functions with SECURITY DEFINER. A role's row has a new format, which 0.3.0 cannot read.
