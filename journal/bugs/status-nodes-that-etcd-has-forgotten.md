# `status` said Healthy of nodes that it had not asked

## How it showed

Found by the simulation: etcd was wiped and a keeper died a moment later. `status` said Healthy.

## Cause

The command asks the nodes that etcd lists. A node that is not listed was missed only once the primary had given it up, and a standby never.

## Fix

A database node says how many nodes it knows. While etcd lists fewer than the primary knows, `status` says so, and Degraded.

## Tests

`Health.NodesThatAWipedEtcdHasForgottenAreMissed`, and the inspector of `cluster_simulation`.

## Cost

None known. `/status` has one more field.
