# A session that had outlived its password could set another

## How it showed

The developers had noted it with [an earlier fix](security-password-held-up.md). The administrator replaced a leaked password, and the thief's open session set the old one again.

## Cause

A user may change its own password, and nothing asked whether the session had ever known the present one.

## Fix

Unless it is a superuser's, a session may change its own password only while its user has the one with which it logged in, or one that it has set itself. The session stays open, as Z9 promises.
Guarding only the administrator's changes would have been closer to PostgreSQL, but would not help a user who replaces its own leaked password.

## Tests

`test_a_session_that_has_outlived_its_password_cannot_set_another` in `test/security/test_revocation.py`.

## Cost

A pool that changes its own password twice, on two connections from before the first change, gets `42501`. PostgreSQL allows that.
