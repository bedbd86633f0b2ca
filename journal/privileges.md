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

## Users of 0.2.0

Its manual says that `CREATE USER` gives a reader of everything, and a script for PostgreSQL expects it to give nothing. Keeping the first would let
`CREATE USER till; GRANT INSERT ...` read the whole ledger in silence. Taking the second would break every existing script. No old script has a grant of a
privilege, so the implied membership ends with the first one.

`pg_write_all_data` may alter any table, which was harmless until there were triggers: it could then have the administrator's next INSERT run its code. Taking ALTER away
would break old migrations. So attaching code needs the rights that PostgreSQL asks for, and since an administrator may still call such a user's function unawares, it runs
with its owner's rights.

## Wrong passwords

Delaying only wrong answers is useless, since a guesser takes silence for a no. Delaying a whole address lets one client with an old password slow all behind a pooler.
So an address has one queue, and right passwords join it only for names that have failed there.

## What comparing with PostgreSQL found

Generated statements found one hole: a serial column's default took a shortcut past the check of its sequence. They also showed that PostgreSQL prefers
the most direct membership as the grantor, and ignores a table's grant options when it looks for a circle on a column. We follow both. We do not follow it in letting
a user without any grant option rewrite a list, since that would lock the row against a REVOKE.
