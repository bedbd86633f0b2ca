# A sequence could repeat its numbers, and the catalog showed a default that was gone

## How it showed

- `nextval` during TRUNCATE RESTART IDENTITY gave a number that the new counter gave again.
- A table was dropped and made anew while another table's default used its sequence, which then began again.
- After SET DEFAULT on a serial column, the catalog still showed the column's own `nextval`.

## Cause

`nextval` took no lock, nothing knew who used a sequence, and the catalog took any column with a sequence for a serial one.

## Fix

- `nextval`, `currval` and `setval` lock the sequence's table for reading, and use the sequence as it is once they have the lock.
- DROP TABLE and DROP COLUMN look for defaults and checks that name a dropped sequence (`sql/ddl/sequence_users.h`). They fail with
  `2BP01`, or with CASCADE remove them. A new definition locks the sequences that it names, so a drop cannot pass it unseen.
- The catalog compares the stored default, as the planner does.

## Tests

`test/schema_changes/test_sequences.py`, `test/differential/scripts/sequence_users.sql`, `src/sql/ddl/sequence_users_test.cc`.

## Cost

A transaction that has called `nextval` by name holds up ALTER TABLE of the sequence's table, as a reader does. The default of a serial
column costs what it did. Such a call also waits for a transaction that has altered that table, so an INSERT into another table
that shares the sequence can deadlock with a migration of both. PostgreSQL locks only the sequence. That would need a shared lock
on something other than a tree, which the engine lacks; the README lists it.
