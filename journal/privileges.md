# Roles and grants

## The problem

The least user who could post a payment could also drop the ledger, and no log showed it. Every user read every table.

## Where grants live

| Option | Verdict |
|---|---|
| In each object's record | A storage node could forge one. A REVOKE would need the object's lock, and would outdate every plan |
| In the record, with a sealed copy | Two truths, and the catalog is loaded before the head is settled |
| Only in sealed rows | Chosen. The owner left the record too |

These were reasoned about, and only the last was built. A hidden row must never give a right, but PostgreSQL's defaults do, such as EXECUTE for PUBLIC. So an object
without a row is the administrator's alone. That is also just what the tables of 0.2.0 are, so there is nothing to convert.

A GRANT does not lock its grantee, or any owner could hold up DROP ROLE. Such commits take turns for the head anyway, and check there that every role still exists.

## The check

Plans for each role would multiply the cache, and a check at planning would miss a REVOKE. So a shared plan lists what it needs, and remembers the last 16
authorities that have met it. An authority is one role at one version of the sealed rows, and all its sessions share it. The administrator takes the same path.
With the main job run as a role that has only its grants (76,000 tps, 128 clients, scale 16384, one profile of 6 s), the two functions into which the check is
inlined, `Execution::start` and `SessionState::begin_statement`, had 205 of the database node's 82,635 samples, their other work included.

## Users of earlier versions

In 0.2.0, `CREATE USER` gave a reader of everything, and `pg_write_all_data` could create, alter and drop any table. 0.3.0 kept both for old scripts, as "basic users" whose
tables went to the administrator. That took special cases in a dozen files, and [still had a hole](bugs/rights-view-of-a-basic-user.md). 0.4.0 deletes them.

A reader's implied membership is read as a plain one. Writers are harder, since only an owner may alter a table.

| Option | Verdict |
|---|---|
| Membership in the administrator | It allows SET ROLE to a superuser |
| Giving the tables to a writer | There may be several |
| Only grants | They outlast a REVOKE of the membership, and CREATE on `public` lets a writer overload a built-in function |
| A flag on old roles that keeps the old rules | The special cases would stay for good, and no dump would show them |
| A plain role that owns the administrator's tables | Built, and taken out: [writers became superusers](bugs/rights-upgraded-writer-became-a-superuser.md), and [kept what was revoked](bugs/rights-upgrade-outlasted-a-revoke.md) |
| Giving nothing | Chosen. Rows are read and written as before, and the operator decides who is to own tables |

One special case stays. In 0.3.0 a superuser ran a writer's functions as their owner, and dropping that would arm those that exist. Making them SECURITY DEFINER would
lend the writer's rights to every caller. So the upgrade marks those roles, and the mark is never taken off. A dump does not carry it.

The upgrade is one commit at the first login. At the opening of the catalog the Seal is not yet settled, and a background task would race with the first statements.
Its first version missed the users of 0.2.0, whose rows do not hold the names of their roles. The tests of old data caught that.

## Wrong passwords

Delaying only wrong answers is useless, since a guesser takes silence for a no. Delaying a whole address lets one client with an old password slow all behind a pooler.
So an address has one queue, and right passwords join it only for names that have failed there.

## What comparing with PostgreSQL found

Generated statements found one hole: a serial column's default took a shortcut past the check of its sequence. They also showed that PostgreSQL prefers
the most direct membership as the grantor, and ignores a table's grant options when it looks for a circle on a column. We follow both. We do not follow it in letting
a user without any grant option rewrite a list, since that would lock the row against a REVOKE.
