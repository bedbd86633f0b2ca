# The simulation's operator vouched too readily

## How it showed
Found by an independent review of changed tests. If etcd had no record, the operator vouched for the keepers whenever any disk was old or damaged. That could hide a cluster which should have healed by itself.

## Cause and fix
It asked only whether a disk was faulty. It acts only if a keeper runs under another id than it last voted with, and `status` says that this is what the cluster waits for.

## Test
Every seed of `cluster_simulation`. They also show that no recollection forbids an election within A1, since nobody would end that wait.
