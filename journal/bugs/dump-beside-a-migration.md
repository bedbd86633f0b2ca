# `pg_dump` beside a migration had the new schema with the old rows

**Found by:** An independent test of the connectors (feed-1).

**How it showed:** A migration added `euros`, filled it and dropped `cents`, while `pg_dump` waited for the table's lock. The dump exited with 0, and had NULL for every `euros`.

**Cause:** Rows came from the transaction's snapshot, and the catalog from the present schema. The primary forgot a schema as soon as a later one was durable.

**Fix:** V11 in `catalog_view.h`. `SchemaHistory` finds any schema that some session still holds, and a session keeps that of its snapshot before it moves on. An exported snapshot carries it, that of a slot too.
The catalog's relations, and the functions that write definitions, go by it for the time of one call (`describing.h`). Statements still run by the present schema, and check that none runs by the other.
Whoever has read the catalog, or has imported a snapshot, gets `40001` for a table whose names have changed (`same_meaning.h`). PostgreSQL lacks that last rule, and dumps NULL for a column that was dropped and added under its old name.

| Not chosen, by reasoning | Why |
|---|---|
| Fail every read of the catalog after any DDL | A new partition anywhere would end a dump, and a driver's lookup of a type would end a report |
| Run a read-only transaction by its snapshot's schema, as a standby does | It would search indexes that have been dropped, and give `42P01` where I4 promises `40001` |
| Decode the stored catalog at the snapshot | It needs no history in memory, but takes time and memory for the whole catalog, and adds to a serializable transaction's reads |
| Only the relations go by the snapshot, as in PostgreSQL | `pg_get_indexdef` is then NULL for an index that was dropped, and a replaced view names columns that the dump lacks |

**What remains:** A transaction that has changed the schema itself sees the present catalog, since its changes build on that. So do the functions in a statement that has helper tasks. Owners and grants are always the present ones.
If one change commits in the microseconds between a statement's look at the schema and its snapshot, and another follows, nobody holds the schema in between. A read of the catalog then gets `40001`.

**Tests:** `test/differential/test_dumps_beside_migrations.py` compares the dump, byte for byte, with one from before each of 14 migrations. `SnapshotSchema.*` has the rules.

**Cost:** A transaction with a snapshot keeps one old schema while it lasts. A report that has imported a snapshot no longer follows a renamed or dropped column. A statement has two more branches.

## What an independent test of this fix found

- **A dropped object was described without its owner and grants** (safe-1), which made it the administrator's. So a dump could give everybody a SECURITY DEFINER function that ran as the superuser. The fix had caused this.
  The catalog now keeps the last list of a dropped object while some schema has that object, and the description fails with `40001` if there is none. Failing always would have hit every reader of the catalog in a long transaction.
- **A sequence was read by its present name** (safe-2), so a dump had another one's counter. That read now gets `40001`, as a table's does.

`test/clients/test_dump_of_replaced_objects.py` shows both.
