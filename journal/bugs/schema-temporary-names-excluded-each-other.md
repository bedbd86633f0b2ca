# Temporary tables of one name excluded each other across sessions

## How it showed

An independent test of the drivers found it. A second `CREATE TEMP TABLE staging` waited until another session's transaction had ended.

## Cause

DDL locks the pair of namespace and name, and all temporary namespaces have one id.

## Fix

A name in that namespace is not locked, since no other session can claim it.

## Tests

`TemporaryTables.TwoOpenTransactionsMayUseTheSameNames`.
