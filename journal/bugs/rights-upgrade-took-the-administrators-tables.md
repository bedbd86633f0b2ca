# After the upgrade, the administrator could not refresh its own view

## How it showed

In an independent test of the changed rights, REFRESH and a cascade got `42501` if they called a function that was revoked from PUBLIC. It was never released.

## Cause

The upgrade gave the administrator's tables to a role that had no EXECUTE on the administrator's functions.

## Fix

The upgrade [changes no owner](rights-upgraded-writer-became-a-superuser.md).

## Tests

`test_the_administrator_keeps_its_tables` in `test/old_data/test_old_roles.py`.
