# After a copy was put back, a drained store got shards again, and the copy's stores refused to start

## How it showed

Found by the tester of the fix for [a drained store that joined again](roster-removed-store-joined-again.md). A cold copy of the storage nodes was put back, or a
backup was restored again under one id, after other stores had taken the addresses.

- `drain-storage` said that a directory might be deleted, and the store got its shards again. With three such stores, deleting them lost rows.
- A store that had been drained after the copy refused to start. If the catalog was on such stores, the cluster never served. That fix had caused this.

Found by its fixer, by reading: a namesake from the abandoned history kept a new store at a removed address from registering, and so from joining.

## Cause

Births and removals were bare positions, and etcd and the rosters outlive a history. Three places compared those of two histories.

## Fix

Both are points now (`Moment`), and the comparison of two stores' ages is gone.

- The primary takes a birth that its lineage does not include for one before all orders, so that record is nobody's successor (OB6).
- A store that finds its removal in etcd asks the keepers, and refuses to start only if their log includes that removal (OB7).
- A store leaves its name to another address only if the primary's list says that it was removed. Each primary replaces that list.

It would be simpler if the store's own word decided. But the placement goes by addresses, and a store takes it from the keepers, without the primary. Its
reports cannot carry a birth while older nodes refuse them. So a removed directory in its successor's place needed [a later fix](roster-removed-directory-in-a-successors-place.md).

## Tests

`test/operations/test_removed_stores_and_histories.py`.

## Cost

A store that etcd lists as removed and succeeded does not start until the keepers can tell, and says so. That takes a primary's having opened the log, unless two keepers' lineages settle it. If it is told to stop meanwhile, that
takes 15 s. No other store waits.
