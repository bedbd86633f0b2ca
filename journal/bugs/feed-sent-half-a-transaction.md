# The feed sent half a transaction when publications or slots changed beside it

## How it showed

An independent test of the clients found it: a new slot did not wait for a writer in a schema that the writer had made itself, and got its second row alone. An independent test of the change feed
found the same with a slot that was made in its publication's transaction, and with an old slot that moved to a new publication. `ALTER PUBLICATION` beside any open writer did it too.

## Cause

Each statement captures by the publications of its own plan. Only the making of a slot waited for writers, and only for those of objects that it could see.

## Fix

| Event | Rule |
|---|---|
| A slot is made | It also waits for the holders of the database, who may be making schemas. It is refused in a transaction that has written, as in PostgreSQL |
| `ALTER PUBLICATION` | It keeps writers out of the tables whose treatment changes, so it falls between their transactions |
| `CREATE` or `DROP PUBLICATION` | It waits for nobody. A writer that it overtakes marks its transaction, and a consumer of that publication gets `55000` there |
| Any other change under a writer | The writer's commit fails with `40001` |

`PublicationGaps` owns the last two. It hears of every new schema that a session takes in, so it does not depend on anybody's lock being right.

Leaving an overtaken transaction out for the new publication was the first plan. But a subscriber that moves there from another publication of the same table would then lose it in silence. Failing every overtaken
writer would refuse payments although nobody is owed their changes. Transactions that ended before a publication was made are no part of it, and are passed over.

## Tests

`test/operations/test_changing_publications.py`.

## Cost

`ALTER PUBLICATION` waits for open writers, and holds up new ones until it commits. A script that made a publication and its slot in one transaction must commit in between.
