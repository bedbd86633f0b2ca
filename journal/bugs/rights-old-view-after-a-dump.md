# A writer's old materialized view regained a superuser's powers

## How it showed

[The earlier fix](rights-definitions-of-unknown-authors.md) left it open. Once such a view was given to another superuser, or restored from a dump, its REFRESH read `pg_authid` again.
That fix also refused an honest old view of `pg_stat_database`.

## Cause

The doubt was inferred from the view's format and its owner, and never recorded. `pg_stat_database` counted the rows of `pg_stat_activity`.

## Fix

A change of owner stores the doubt in the definition. `pg_get_viewdef` prints it as a comment before the query, and CREATE MATERIALIZED VIEW stores it again.
Anybody may write that comment, since it only takes powers away. `pg_stat_database` counts by `pg_stat_get_db_numbackends`, as in PostgreSQL.

| Other option | Why not |
|---|---|
| Doubt every superuser's old views | 0.3.0 gave a writer's view only to the administrator, so the others are honest |
| A storage parameter as the mark | PostgreSQL would refuse the dump |
| A lesser owner | `pg_dump --no-owner` drops it |

A dump that was taken from 0.3.0 itself has no mark, and nothing tells it from statements that the administrator has written. The same went for its checks and defaults that call `set_config`.

So 0.5.0 stopped asking who the author was. No materialized view has a superuser's powers, and `set_config` in any stored expression refuses the role and the search path.
The mark, and the code that rewrote old expressions, are gone. The price is that a superuser cannot keep a materialized view of `pg_stat_activity` or `pg_stat_statements`. A table does that job.

## Tests

The two tests named `gains_nothing_by` in `test/old_data/test_old_roles.py`, and `test/security/test_superusers_definitions.py`.
