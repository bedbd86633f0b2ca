# A keeper started from the directory of another address

## How it showed
Found by the check of the promises (U3). Two keepers' directories were swapped, and both started.

## Cause
The manifest names its owner, but that was compared only if the pages were spread, and only once the keeper was serving its log.

## Fix
It is always compared, and a keeper reads it before it opens its log. A directory may still move to another path, or to another machine
with the same address. A restore writes the address of the node that it is for. A directory that has no manifest, as in a node's first
seconds, names nobody and is not refused.

## Tests
`test_a_keeper_refuses_the_directory_of_another_address_also_if_the_pages_are_not_spread` in `test/operations/test_up_and_down.py`.

## Cost
A keeper reads one edit of the manifest before it starts. A copy of one keeper's directory no longer starts another: start that one empty.
