# A dropped user who reconnected during the commit kept its rights

## How it showed

`DROP USER` or `REVOKE` closed a user's connection. The user logged in again at once, as a pool does, with the old
password and rights, and nothing ended that session later.

## Cause

The change was announced when it had its place in the log, but a login read the account at the durable position. A login
in between missed both.

## Fix

A login reads the account at the end of the log, and waits until what it has read is durable. So it either sees the
change, or began to watch before the announcement (U1).

## Tests

`test/security/test_revocation.py`.

## Cost

A login may wait for one commit, if the leaf with its account has just changed.
