# A database node that remembered no keepers believed any

## How it showed
With an empty directory and no etcd, a database node was elected by one keeper that named itself the only one, on an old log. A dropped user logged in.

## Cause
Such a node could not tell that from a cluster of one keeper. Nothing said how many there should be.

## Fix
KK5 and `--keeper-count`. The node believes no shorter list, and an unsigned one only if a majority of that number show it.

It counts who shows a list, and not which addresses are in it, because `--create` may spell an address otherwise than `--listen` or `--storage-nodes`. It cannot demand `--storage-nodes`, since a new cluster finds its keepers in etcd.
The count is ignored by a node that remembers keepers, so that a running cluster of one keeper survives the upgrade without it.

## Tests
`test_it_cannot_bring_back_a_dropped_user`, `Election.WithoutMemory*`, and `test_a_cluster_of_one_keeper_needs_its_count_only_while_nobody_remembers_it`.

## Cost
A new cluster of one keeper needs the flag. A new or restored one does not start if `--storage-nodes` names other machines. The messages say both.

A node that believes no keeper at first said why only in its log, and `status` said that it could not reach them. Now `status` names the flag too.
