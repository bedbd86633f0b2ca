# A refused SET ROLE was logged as if the session had that role

## How it showed

Found by an independent test of rights.

## Cause

The setting changed before it was checked, and the refusal was logged before the rollback.

## Fix

`SessionRights::change_setting` sets and checks in one step, and takes a refused role back. SET, `set_config` and a function's SET clause all use it.

## Tests

`test_the_log_has_all_of_a_long_grant_and_the_true_role_of_a_refusal` in `test/clients/test_privileges.py`.

## Cost

None.
