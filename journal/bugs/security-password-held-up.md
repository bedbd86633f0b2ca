# A user held up its new password by keeping its own account locked

## How it showed

Found by the tester of the fix for [the account that was kept locked](security-account-kept-locked.md). A writer sent
`BEGIN; ALTER USER till PASSWORD '...'` and did not commit. The administrator's `ALTER USER till PASSWORD` waited for as long as it liked.

## Cause

That fix covered only `DROP USER` and `REVOKE`.

## Fix

The administrator's change of a password takes the lock as those do (U2). `GRANT` and a change of the user's defaults take nothing
away, and still wait. A session that is open at the commit stays open, and may change the password again, so a leaked
password still calls for `DROP USER`.

## Tests

`test_a_user_cannot_hold_up_a_new_password_by_locking_its_account` in `test/security/test_revocation.py`.

## Cost

If the user has locked the account, a new password closes its connections. At first it did so [whoever had](security-password-closed-sessions.md).
