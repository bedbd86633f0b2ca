# A new password closed the sessions of a user who was not in its way

## How it showed

Found by the tester of the fix for [a password that was held up](security-password-held-up.md), which had caused it, and a known issue at `978031bf`
(new password closes sessions). Another administrator had an uncommitted change of the same user.

## Cause

Whoever found the account locked took the user for the holder.

## Fix

A user's transaction notes a claim before it asks for the lock of its own account, and keeps it to its end. The user's sessions are closed only if
the account is locked and there is such a claim. That also spares them a `DROP USER` or `REVOKE` that waits for another administrator in vain.

## Tests

`test/security/test_password_rotation.py`. `test/security/test_revocation.py` guards the other side.

## Cost

None.
