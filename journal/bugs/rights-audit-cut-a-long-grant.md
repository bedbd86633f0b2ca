# The audit log left out the grantee of a long GRANT

## How it showed

Found by an independent test of rights, with a list of 151 tables.

## Cause

The log had the fingerprint of the statistics, which ends after 2 KiB.

## Fix

A change gets a whole fingerprint of its own. It is written in lines of 32 KiB, since the log drops a message that its queue cannot hold. A refusal [followed later](rights-audit-cut-a-long-refusal.md).

## Tests

`test_the_log_has_all_of_a_long_grant_and_the_true_role_of_a_refusal` in `test/clients/test_privileges.py`.

## Cost

DDL is read once more by the lexer, and a long one is logged whole, twice.
