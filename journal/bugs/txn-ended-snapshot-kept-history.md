# An exported snapshot kept its history after it had ended

## How it showed

Found by reading, while giving [young views a slot](txn-old-cursor-took-younger-history.md), and then shown in a unit test: 3.9 MB of history were saved for nobody.

## Cause

A slot went back to its pool with its position. It held the horizon back until the next client had borrowed it and ended a transaction.

## Fix

The pool unpins a slot that comes back.

## Tests

`Large.NoHistoryIsKeptForASharedSnapshotThatHasEnded`.

## Cost

None.
