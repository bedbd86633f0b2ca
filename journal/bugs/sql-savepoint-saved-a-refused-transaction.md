# ROLLBACK TO or an exception block saved a transaction that a full log had refused

## How it showed

A check of clients' records found it (record-5). An INSERT got `53000` while it reserved numbers of a sequence, and the payment committed without that row.

## Cause

Only a refused reply took the savepoints away. A refusal within a statement was an ordinary error.

## Fix

Every `53000` and `53100` that the server itself raises loses the transaction, in `TransactionBlock::fail`, and no exception block catches one.

## Tests

`LostTransactions.NoSavepointOrHandlerSavesOneThatAFullLogHasRefused`.

## Cost

A program that got over such an error with a savepoint must retry its whole transaction, as D11 always said.
