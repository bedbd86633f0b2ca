# REFRESH called a function that was made later, and its owner became a superuser

## How it showed

Found by an independent test of rights. A role made a materialized view of `upper(v)`, and then a function `upper(varchar)`. The administrator's
REFRESH called it. It queued a deferred trigger, which fired at the commit as the administrator.

## Cause

REFRESH refused another role's view if its bound definition called a function. But it ran the text of `pg_get_viewdef`, which was bound afresh.

## Fix

REFRESH plans the stored definition through `ViewScope`, in a confined [`OwnerScope`](../owner-scope.md). The refusal is gone, so an administrator can
refresh any view.

## Tests

`test_refresh_runs_the_query_as_it_was_bound`, and the three tests that use `run_planted`, in `test/security/test_borrowed_rights.py`.

## Cost

A view's function can no longer create a temporary object, as in PostgreSQL.
