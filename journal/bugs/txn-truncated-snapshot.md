# A snapshot read a table that had been truncated since, where `40001` is promised

## How it showed

Found by the review of `8dac77e`. Under REPEATABLE READ or SERIALIZABLE, a plain read of a table that another transaction had truncated
after the snapshot gave the snapshot's rows. Promise I4 says `40001`, which only a write or a lock got.

## Cause

A truncated tree keeps its id and gets a new base. A reader found the old base in the catalog's history, and nothing asked whether that
had been replaced.

## Fix

A tree remembers where it was last truncated. Before a statement runs, `CatalogView` asks that of each of its tables, which are locked by
then. So it covers every way of reading. A transaction that has truncated the table itself may use it. A large load into an empty
table replaces the base too, and does not count.

The library still gives a snapshot its old rows, and `Transaction::was_truncated_since_snapshot` tells whoever wants to know.

## Tests

`test/schema_changes/test_truncated_snapshot.py`.

## Cost

A report that comes to such a table has to be tried again. It used to get rows that were right for its snapshot.
