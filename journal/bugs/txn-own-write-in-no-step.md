# A change feed missed its own transaction's writes

## How it showed

Found by the tester of clients and connectors, at `978031bf`. A `put` by the following transaction, after `follow_tree`, was in no step's changes,
against CF1. A tree built from the feed would lack the row. SQL writes nothing while it follows a tree.

## Cause

A step reads the log, where those writes are not yet. The same goes for an erasure, a truncation, and a rollback that undoes earlier writes.

## Fix

While a feed lives, its transaction's writes to that tree are refused with `invalid_argument`. So is a rollback to an older savepoint, which could also
have released the feed's lock (CF3 in `spillway/online.h`).

## Tests

`Online.TheOwnerCannotChangeAFollowedTreeSinceNoStepWouldTell`.

## Cost

A program must write to the tree before it follows it, or after the feed is gone.
