# After the upgrade, a former writer could become a superuser

## How it showed

An independent test of the changed rights found five ways for a writer of 0.3.0 to have its code run in the administrator's next INSERT or SELECT. One, a check
that calls `set_config`, is in 0.3.0 too. The others were never released.

## Cause

The upgrade gave writers the administrator's tables and CREATE on every schema. The only guard asked whether a function's owner was a member of
`spillway_table_owners` at the time of the call. So a REVOKE armed a trigger, and a default needed no function of the writer's at all.

## Fix

The upgrade grants nothing, makes no role and changes no owner ([the options](../privileges.md#users-of-earlier-versions)). The guard goes by a mark on the role that nothing removes.

## Tests

`test_one_who_may_write_all_data_cannot_have_code_run_with_the_rights_of_others` in `test/old_data/test_old_roles.py`.

## Cost

A writer cannot create, alter, truncate or drop tables until the operator lets it. What it attached to the administrator's tables under 0.3.0 stays, since nothing records the author.

## What remains

0.3.0's `owner_of_new` names the administrator for a basic user's table, and `set_first_owner` then stores what it stores for the administrator's own. So any guard must also
strike the administrator's definitions. These were weighed, and a form of the last was [built later](rights-definitions-of-unknown-authors.md):

| Option | Objection |
|---|---|
| Run old definitions as a lesser role | That is the design that was [taken out](rights-upgrade-took-the-administrators-tables.md) |
| Take the author from the audit log | It is not stored data, so a backup lacks it |
| If a cluster had writers, refuse old definitions that use more than a writer's rights until the administrator has made them again | The best that is left to try. It needs a stored mark on each old expression, and stops some statements that worked before the upgrade |
