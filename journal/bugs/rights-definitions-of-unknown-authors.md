# What a writer had defined under 0.3.0 ran with the administrator's rights

## How it showed

An independent test of rights found it, and [the first fix](rights-upgraded-writer-became-a-superuser.md) left it open. After the upgrade, the administrator's REFRESH copied `pg_authid`
into a writer's materialized view. A writer's check changed the administrator's search path.

## Cause

0.3.0 let any writer alter any table, and gave what a basic user created to the administrator. Nothing stored names the author.

## Fix

Owners stay as they are. Only the powers that go beyond rows are taken from old definitions, since a writer could read and write all rows anyway.

- **Materialized views** of 0.3.0 are known by `has_standard_rows`. While one of the administrator's is filled, `SessionRights::authority_to` refuses each such power (OS4 in `owner_scope.h`).
- **Checks, defaults, domains and WHEN** can call no system function, so only `set_config` matters. The catalog's reader renames each old call that might set the role, the search path, the encoding or a
  superuser's parameter. The mark thus passes through LIKE, partitions, renames and dumps. A new record that calls `set_config` has a bit in its format, and is left alone.
- **Any view** that reads `pg_authid` now needs a superuser as its owner, as in PostgreSQL. Only the reader was asked, so anybody's view could hand the verifiers to `pg_notify`.

| Other option | Why not |
|---|---|
| Refresh as a lesser role | `current_user`, `information_schema` and private functions would give honest views other answers |
| Spare views that call a stored function | 0.3.0 forbade those to a writer, but not to whoever could become a basic reader with CREATE through PUBLIC |
| Spare clusters without writers | A writer that was dropped leaves its view and no trace |
| A flag on each check and column | Each of a dozen places that copy a text would have to copy it |

## Tests

The last two of `test/old_data/test_old_roles.py`, on data that 0.3.0 has written.

## Cost

An honest old view of `pg_stat_activity`, or an honest old default that sets the search path, gets `42501` until it is defined again. No stored fact tells it from a planted one.
Restoring a `pg_dump` defines materialized views anew, with all rights.
