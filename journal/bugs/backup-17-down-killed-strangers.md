# `down` killed other processes if the cluster ran in another PID namespace

## How it showed

With the cluster in a container and `down` outside it, whatever had the nodes' numbers there got SIGINT and then SIGKILL.

## Cause

The lock on a pid file shows that the node runs, but not that its number means the same to the reader.

## Fix

`run/NODE.namespace` records the PID namespace and the machine's boot id. From anywhere else the node counts as running but
has no pid, so nothing is signalled, and `down` or a drain says where to stop it.

## Tests

`test/operations/test_down_kills_strangers.py`.

## Cost

None known. A node that an earlier version started has no such record, and its number is believed until it is restarted.
