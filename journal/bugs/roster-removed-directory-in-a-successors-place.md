# A drained directory got its successor's shards

## How it showed

Found by the fixer of [a drained store that joined again](roster-removed-store-joined-again.md), by reading, and for a while a known issue. A new store had taken the address of a drained one.
The drained directory was then started there, while etcd was away, or an older version had made it. It got the successor's shards, although its operator had been told that it might be deleted.

## Cause

The placement knew a store only by its address. What told the two directories apart was a list in etcd, on which no start may depend.

## Fix

L5 in `placement.h`. Each store in the placement has the earliest birth that a directory there may have, and the primary sets it in the very step that lets a successor in.
So the placement that would give a removed directory shards also tells it to stop, whether it comes from the log, from a peer or from its own manifest.

The store also asks the keepers for the placement before it starts. Otherwise one that is restarted every second would report every second, and its address would never count as lost.

Older versions refuse a placement with another field, in the log, in a manifest and in two messages. But they pass a zone on unread, so the birth is encoded at the end of the zone.
The reports did not have to change, since the store judges itself.

A directory without `birth.json` is of an older version, and counts as born at zero. One whose file is damaged or pending is never excluded.
Nor is one that was born at zero, [if the order has no position](roster-successor-without-a-birth.md).

## Tests

`test_a_removed_directory_that_is_put_in_the_place_of_its_successor_does_not_start` and the test after it, in `test/operations/test_removed_stores.py`.
`Spreading.ADirectoryThatIsOlderThanThePlacementAllows*` and `Planning.AnEarliestBirth*`. An upgrade from `22bcb8f5` and the way back were run by hand.

## Cost

- Nine more bytes in the placement for each address that has been used again. An older primary takes them out, and the next new one puts them back. Meanwhile only the list in etcd protects, as before.
- A store's start waits up to 0.75 s if no keeper answers.
- At such an address, a directory that `978031b` or earlier begins must be emptied after the upgrade.
