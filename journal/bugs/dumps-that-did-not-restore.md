# Four kinds of dump did not restore

**Found by:** An independent test of the connectors (feed-4, feed-5). The project had noticed the last two itself (known-64).

| How it showed | Cause | Fix |
|---|---|---|
| `FOR VALUES IN (t)` for a partition by a boolean | The bound's stored text was written bare | It is `true` or `false` |
| `pg_restore --jobs` deadlocked if a publication listed partitions | `ALTER PUBLICATION` held the table in mode `shared` while it waited for a schema change, which needs the table to itself at its end | It lets go of all its tables before it waits, and then works out the change again |
| A table without columns | COPY took its empty lines for one field | They are none |
| A function's body called `other.digest` | The dump created pgcrypto in `public` | It goes into the schema that a body names |

**Tests:** `test_partitions_by_a_boolean_are_dumped`, `test_a_change_of_a_publication_waits_for_a_migration_without_a_deadlock`, `test_rows_without_columns_are_restored` and `test_a_dump_restores`.

**Cost:** Writing a definition that calls an extension's function reads the bodies of the database's functions.
