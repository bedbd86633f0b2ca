# After a refusal in a savepoint, COMMIT rolled back without an error

## How it showed

Found by the tester of clients and connectors, at `22bcb8f5`. It came with the fix of [clients 2](clients-02-refused-statement-stays.md). With psycopg, an outer
`transaction()` made a payment, and a nested one got `53000`, which the application caught. The outer block ended normally, and the payment was not there.

## Cause

A refusal takes the savepoints too. psycopg only logs that its ROLLBACK TO has failed. Its COMMIT met a failed block, and got the tag ROLLBACK and no error,
as in PostgreSQL, where the ROLLBACK TO would have worked. Drivers do not look at that tag.

## Fix

If a refused block has had a savepoint, its COMMIT rolls back and fails with `53000`. One that was released counts, since that reply may have been dropped.
The savepoints cannot be kept instead: the dropped statements may have released them, or moved cursors that are older.

## Tests

`Confirmation.ACommitFailsAloudIfARefusalHasTakenItsSavepoints`, and `test_a_block_does_not_end_normally_after_a_refusal_in_a_nested_one` in
`test/clients/test_refused_replies.py`.

## Cost

That COMMIT gets an error in place of a tag.
