# A node that was gone for good kept the cluster Degraded, and no command removed it

## How it showed

Found by the tester of the operator's tools: a dead database node, and a newcomer that died before its `replace-storage`, stayed listed as down.
So did the former name of a keeper, and a store that never joined a cluster of three.

## Cause

The roster forgets nothing, the database nodes put its records back into etcd, and no order fitted these nodes.

## Fix

- `drain-storage` removes a keeper that has no part in the log or the pages. A store that has none is drained however few the others are.
- `drain-memory` strikes off a database node that is down, and `drain-storage` a name whose address answers under another. The database nodes
  are told not to put the record back, and it is withdrawn from etcd. That is no removal: a database node that comes back may lead, so it
  has to be listed again.

## Tests

`test/operations/test_names.py`.

## Cost

A new request, which an older database node does not know. A database node that was not told brings the name back, and the command
has to be repeated; it says so. `drain-storage` first surveys the cluster.
