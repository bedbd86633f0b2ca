# After the upgrade, old rows broke a CHECK that counted as valid

An independent test of the upgrade found it (upgrade-7).

## How it showed

0.3.0 had admitted 9.999 under `CHECK (cents(rate) < 1000)`, since it did not round the argument to its domain. After the upgrade the row broke the check (I6),
`convalidated` was true, and `status` said Healthy. Domains and generated columns had the same trouble.

## Cause

The upgrade computed only indexes again.

## Fix

After the indexes, `sql/repair/rule_upgrade.h` reads each table with a rule whose value may have changed.

- A check that a row breaks becomes NOT VALID, as does the partitioned table's. New rows must still obey it.
- If a row breaks a domain or has an outdated generated value, `status` names it and stays Degraded until it is updated or deleted.

The upgrade changes no row. An UPDATE would fire triggers that nobody asked for, and a rewrite would change committed amounts behind the triggers and foreign keys.
So until the operator acts, such a row keeps its old value. PostgreSQL too keeps a stored value when its function comes to give another (`scripts/generated_columns.sql`).
We no longer give that value out: the column is marked, and a statement that reads it is refused where it is planned. Marking every generated column from the start would stop sound ledgers for hours.

The first attempt passed over every check with a user's function, which a repair's session could not call. That session now can, as the table's owner
and in a transaction that only reads. A rule that needs more, such as a writer's search path or `nextval`, cannot be judged, and the node's log says so.
Such a check stays valid, which claims more than is known. Marking it NOT VALID was undone: it hit sound checks, and VALIDATE CONSTRAINT cannot call a user's function. Letting the function write was rejected, since a rollback undoes no `setval`.

## Test

`test/old_data/test_old_expressions.py`, on a backup that 0.3.0 wrote.

## Cost

One scan of each such table, beside which its schema changes wait. A failover before the end repeats the scans.
