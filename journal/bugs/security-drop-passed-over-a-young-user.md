# An acknowledged DROP USER IF EXISTS left a user who was younger than its snapshot

## How it showed

Found by the tester of the clients. Under REPEATABLE READ or SERIALIZABLE the statement said `DROP ROLE`, and the user could still log in.

## Cause

The account was looked for in the snapshot, and one that was missing there was passed over.

## Fix

It is erased all the same, which is `40001` if somebody has made it since. The other changes of users already wrote or failed.

## Tests

`test_a_drop_does_not_pass_over_a_user_who_is_younger_than_its_snapshot` in `test/security/test_revocation.py`.

## Cost

None known.
