# A new machine with an old name was a hidden store, or kept a dead keeper from being replaced

## How it showed

Found by the tester of the operator's tools. A new store with the name of a drained one got 110 shards, but was not listed and could not be
drained. A new keeper that was once started with a dead one's name overwrote its record, and no command could name the dead one any more.

## Cause

The roster and the commands go by names, and the log and the placement by addresses.

## Fix

A store with a removed name and another address is a new node: it is listed, and can be drained. To bar it would not do, since a store may join
before the primary has seen its record. Nor is a database node hidden that has taken a removed name.

`replace-storage` takes the address of the keeper that leaves. Its refusal of the name says so, and lists the keepers' addresses.

## Tests

`test/operations/test_names.py` and `src/cluster/registry/roster_test.cc`.

## Cost

None.
