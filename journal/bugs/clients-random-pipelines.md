# Some random pipelines left another table than in PostgreSQL

## How it showed

Random sequences of protocol messages and transaction control were sent to both, and each difference was cut down to its
fewest messages. In none was an acknowledged write lost or a refused one kept. One side gave an error that the other did
not, so other statements ran afterwards.

## Cause

A `BEGIN ISOLATION LEVEL` that failed left a failed block, and not an idle session. A second Execute of an empty statement
was `55000`. FOR UPDATE in a read-only transaction was refused at Execute, and not at Bind.

## Fix

All three now do as in PostgreSQL. So does [`AND CHAIN` after a failure](sql-chain-after-a-failure.md). One difference is kept, in which
nothing is answered wrongly: a Parse alone does not fix the isolation level, so
a later `BEGIN ISOLATION LEVEL` is honoured where PostgreSQL refuses it.

## Tests

`Session.ABeginThatFailsOpensNoBlock`, and further steps in `Portal.AQueryThatRanToItsEndHasNoMoreRowsButAWriteCannotRunTwice`
and `Session.AStatementThatCannotWriteDoesNotHoldUpAnIndexBuild`.

## Cost

None known.
