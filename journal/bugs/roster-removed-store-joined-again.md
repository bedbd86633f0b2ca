# A drained store joined again if its address had a second name, and deleting its directory lost data

## How it showed

Found by the tester of the operator's tools. A store that had been renamed was drained, and the command said that its directory
might be deleted. Seconds later it had its shards again, and `status` did not list it. With three such stores, deleting the directories lost rows.

The same tester found a second way to that sentence. A drained machine booted once more, and its record took the place of its successor's, which
had the same name. The old order answered `drain-storage`, and the successor kept its shards.

## Cause

An order removed a name, the placement knows an address, and the promise is about a directory. Any
name at the address that no order had removed passed for a new store.

## Fix

A directory notes in `birth.json` where the log stood when it was first used, and an order notes where the log stood when it ended. A directory
cannot change its address. So OB6 in `order_book.h` can remove every directory that was at the address by then, under any name. A random id
would not do: the order would have to know it, and of a store that is down it may know only an old record.

- The address is barred until a store registers there that was born later and has another name. The former names leave the list with the store.
- After that, the removed directory refuses to start (OB7), since the placement would take it for its successor.
- A repeated drain moves the order's position on, so that it covers whatever directory is there now. The random test found that need.
- A store without shards does not take its name from one elsewhere [if it was removed](roster-drained-machine-booted-empty.md). For where that cannot help, the primary refuses to repeat a
  removal while a member has no name, or that name. `drain-storage` takes an address, and says which one has left.

The removed name stays barred at its address, also with an empty directory. Otherwise a machine whose directory was deleted would join at its next boot.

Found by its fixer, by reading: the name of an unused newcomer drained the store that had its address later, and two orders could run for two
names of one address.

OB7 at first went only through etcd. [The placement now says it too](roster-removed-directory-in-a-successors-place.md).

## Tests

`test/operations/test_removed_stores.py`. Its last test renames, drains and wipes at random; `SPILLWAY_NAME_SEEDS` gives it more seeds.
And `test_the_name_of_a_former_newcomer_does_not_drain_the_store_that_has_its_address` in `test/operations/test_names.py`.

## Cost

A file in a store's directory, a field in its record and in an order, and a key in etcd. Older versions ignore them.

- A removed directory no longer joins under another name. It must be emptied.
- At a removed address, a store joins only if this version began its directory. One that holds shards there already stays, and is listed, but must be
  emptied if it is ever given up as lost.
- The birth is what the keepers' stores have applied. If they all lag behind the order's end, a new store at that address is taken for the
  old one, warns, and must be emptied once more.
- An order that an older primary has ended or rewritten has no position, so [a new primary has to find one](roster-drained-under-an-older-primary.md).
- To repeat a finished `drain-storage` takes a commit. A store's start reads etcd once, and waits up to 0.75 s if that is silent.
