# A drained machine that booted without its directory joined again, or took its successor's name

## How it showed

Found by the tester of the fix for [a drained store that joined again](roster-removed-store-joined-again.md). A store was drained while it was down, by its
address or by a former name. Its directory was deleted, and the machine booted with its old settings, and got shards. Or its
successor at another address had the same name, and dropped out of `status`. No data was lost.

## Cause

An empty directory is kept out only by its name, and the order had removed another. A store left its name only to a younger one, and the empty directory was the younger.

## Fix

An order that is given an address removes every name that is listed there. If a store that is down has two names, `drain-storage` with either changes
nothing, and asks for the address; it used to strike that name off. A store without shards leaves its name to another address if an order has removed its
directory, or that name at its own address.

## Tests

The two tests in `test/operations/test_removed_stores.py` in which a machine boots without its directory.

## Cost

An order has one more field, which an older primary drops. A former name of a store can be forgotten only while that store is up, or together with it. After a drain by
address, a new store there needs a name that was not listed there. The list in etcd has every removed store, and counts as empty beyond 256 KiB.
