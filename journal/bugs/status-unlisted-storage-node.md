# `status` said Healthy without having asked a keeper that had just died

## How it showed

Found by the simulation (seed 3018577 at `978031bf`). etcd and the only database node lost their data within a moment, and then a keeper was killed.

## Cause

Neither etcd nor the roster named the keeper until it next registered, up to 3 s later. `status` then took the primary's word for it, which is
some moments old.

## Fix

If the nodes are listed by etcd, a keeper or a holder of shards that is not among them makes the cluster Degraded, whatever the primary thinks of it.

## Tests

`RepairInStatus.AStorageNodeThatEtcdDoesNotListIsNotTakenForWellOnThePrimarysWord`. The seed passes with the fix alone.

## Cost

A storage node that is run without `--etcd` keeps `status` at Degraded, and is named there.
