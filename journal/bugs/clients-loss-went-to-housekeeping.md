# The loss of a transaction went to a driver's own statement, and the application never heard of it

## How it showed

Independent tests with stock drivers found it (user-1 to user-4, drivers-2, drivers-3). After one failover through a gateway, or an outage of the keepers, DBD::Pg and PDO reported commits of transactions that were gone.
DBD::Pg and psqlODBC committed half a payment, psycopg could not leave a nested block, and HikariCP lent a connection with the last tenant's schema, also when only memory was short.

## Cause

`40001` went once to the first statement of any kind. DEALLOCATE, RELEASE, SET and the like also waited for the log, so an outage refused them. Drivers hide those errors. The COMMIT of a refused transaction without savepoints answered ROLLBACK.

## Fix

`TransactionLoss` owns who is told, as [the design](../lost-transactions.md) explains. Housekeeping depends on nothing in the log, succeeds in a lost transaction, and has 16 KiB of memory beyond its connection's share. COMMIT of a lost transaction always fails.

## Tests

`LostTransactions.*`, `QueueTimeout.NoSavepointSavesARefusedTransaction`, `Refusal.NeverStopsABeginOrALittleHousekeeping` and `test/clients/test_drivers_under_faults.py`, with the planted bug `loss-goes-to-housekeeping`.

## Cost

Outside a transaction, a pipelined SET or DEALLOCATE waits until the reads before it are answered. A refused SET ROLE can end its connection. Once the 16 KiB are used up, a SET still gets `53200`.
