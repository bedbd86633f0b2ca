# A record joined the transaction of an exported snapshot, and its rows were rolled back

## How it showed

A review of the design found it (design-3). On a connection for replication, a prepared BEGIN and INSERT followed an exported snapshot. COMMIT succeeded, and the row was not there.

## Cause

The start of a statement was written four times in `Session`, and `run` lacked the end of the export. The next query ended it, and with it the client's own block.

## Fix

Every message passes `Session::guarded`, which ends the export. Bind, Execute and records share `Session::step_of`.

## Tests

`test_a_record_does_not_join_the_transaction_of_an_exported_snapshot` in `test/clients/test_ends_of_requests.py`.

## Cost

None.
