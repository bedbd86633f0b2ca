# After a restore, the database nodes brought the old cluster's nodes into the new one

## How it showed

Found by the tester of the operator's tools, with database machines that kept their directories. The old keepers were listed as down for
good. Nodes whose names the old cluster had removed were hidden, and held shards. If the old cluster went on, `status` showed its primary
as the new cluster's, and said "serving" with every new node dead.

## Cause

The saved roster did not say whose it was, and nor did a node's status. The harness gave each cluster id fresh directories.

## Fix

The roster bears its cluster's id, and is emptied under another. An older file names no cluster, and is kept.
A status bears the id too, and a node of another cluster counts as down.

Two siblings, where the id is the same:

- After a second restore, the removals of the first attempt stayed. A primary now takes back each removal that its orders do not know,
  except a keeper's, on which the keepers have the word.
- A restored cluster ignored the orders in its backup, but left them in their row. A cluster that was restored from it under the former id
  obeyed them. The first primary now wipes them out.

## Tests

`test/backup/test_roster_after_restore.py`, `src/cluster/registry/roster_test.cc`, and `NorDoTheyComeBackWithTheFormerClusterId` in
`src/cluster/orders/order_book_test.cc`.

## Cost

One more field in `roster.json` and in `/status`; versions can be mixed. If the row of orders is lost, the nodes that it had removed are
listed again. Under an id that was used before, etcd still lists that id's nodes, and the operator drains those that are gone.
