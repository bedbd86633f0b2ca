# A statement never began while other sessions ran DDL on other tables

## How it showed

An INSERT of 50,000 rows was planned again and again until its timeout, beside a session that made and dropped a staging table.

## Cause

The schema has one version, and a plan ran only if no DDL at all had committed while it was made.

## Fix

`SessionState::plan_and_lock` runs a plan that was made while its tables were locked, whatever has happened to others.

The shared plan cache had a related fault. A transaction that hides a new index has a schema of its own, with a higher
version. Its first plan made the cache refuse everybody else's until the next DDL. Such plans now stay in their session.

## Tests

`test_ddl_on_another_table_does_not_starve_a_statement`, and
`PlanCache.ATransactionThatHidesAnIndexDoesNotKeepOthersFromSharingPlans`.

## Cost

None known.
