# Temporary tables

Reports and bulk loads stage rows in temporary tables, some in every transaction. The options were reasoned about, and only the last was built.

| Option | Verdict |
|---|---|
| Objects of the shared catalog, as in PostgreSQL | Each would outdate every plan of 10,000 sessions, sign a head for its owner, and spend ids that are never used again |
| Rows in the session's memory | A second storage engine, with indexes, savepoints and spilling |
| Definitions in the session, rows in ordinary trees | Chosen. A session already had a schema of its own for uncommitted DDL |

The price is that the rows are logged, and that others can drop a type or a function which such a table uses. Its statements then fail.
