# A user kept its rights by keeping its own account locked

## How it showed

First recorded by its fixer, in `143b3b0b`.
A writer sent `BEGIN; ALTER USER till PASSWORD '...'`, or set one of its own defaults, and did not commit. `DROP USER till` and
`REVOKE` then waited for as long as it liked, while its other sessions went on writing. Ending the blocker did not help, since
more of them stood in the queue.

## Cause

Both lock the same account, and the user's sessions were ended only when the administrator committed.

## Fix

If `DROP USER` or `REVOKE` finds the account locked, it ends that user's sessions before it waits. Until it has the lock, the
user's new sessions get `55P03` if they ask for it (U2).

## Tests

`test_a_user_cannot_keep_its_rights_by_locking_its_account` in `test/security/test_revocation.py`.

## Cost

If the user has locked the account (at first, [whoever had](security-password-closed-sessions.md)), it loses its connections although the change may
yet be rolled back.
