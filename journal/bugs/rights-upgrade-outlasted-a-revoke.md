# After the upgrade, a REVOKE left the rights in place

## How it showed

In an independent test of the changed rights, a user that was taken out of its group still read, wrote and dropped tables. It was never released.

## Cause

The upgrade copied what a membership allowed into direct grants and a second membership, which a REVOKE of the first did not touch.

## Fix

The upgrade [grants nothing](rights-upgraded-writer-became-a-superuser.md).

## Tests

`test_a_revoke_takes_all_that_the_membership_gave` in `test/old_data/test_old_roles.py`.
