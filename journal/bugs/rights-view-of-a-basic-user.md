# A basic user's materialized view ran as the administrator

## How it showed

Found by an independent test of rights. A user in `pg_write_all_data` read `pg_authid`, and ended the administrator's session, within CREATE MATERIALIZED VIEW.

## Cause

A basic user's tables went to the administrator. A materialized view is a table, and its query runs as its owner.

## Fix

A materialized view belongs to its creator. One that a basic user made in 0.3.0 cannot be told from the administrator's own, so the changelog asks
operators to read `pg_matviews`.

## Tests

`test_a_materialized_view_has_only_its_creators_rights` in `test/security/test_borrowed_rights.py`.

## Cost

None.
