# The audit log cut a long refusal

## How it showed

It was left over from [the fix for long changes](rights-audit-cut-a-long-grant.md). A comment of 1 KiB before a refused statement hid all of it.

## Cause

The line was made from what `pg_stat_activity` shows, the first 1,023 bytes of the query.

## Fix

The session keeps a view of the statement that it is planning or running, and the line has all of its fingerprint. Of a query with several statements, it has the one that was refused.

Only a statement's first refusal is whole. At first each was, and an independent test wrote 276 MB with one query whose function caught them.

## Tests

`test_the_log_has_all_of_a_long_refusal` in `test/clients/test_privileges.py`.

## Cost

A long refusal takes as much log as a long change does.
