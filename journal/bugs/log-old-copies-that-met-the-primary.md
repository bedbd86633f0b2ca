# Old copies that had met the running primary were elected

## How it showed
Found by [an independent test of elections](log-six-finds-in-elections.md). After a failover all keepers came back on old copies, and the new primary died a little later.
The former one then led without its own commits, although it remembered their position.

## Cause
The copies had adopted the running writer's epoch without its log. A later epoch was taken as the sign that the operator had given the earlier history up.

## Fix
The lineage tells that. A writer that gives commits up leaves their timeline before them. So a point of an earlier epoch still forbids if the latest writer's lineage includes it, and no voter holds it.

## Tests
`test_old_copies_that_met_the_primary_elect_nobody`, and `Election.RestartedKeepersElectNobodyIfAllLack*`.

## What remains
By reading: etcd knows only the epoch, so it has no proof against such copies. And a database node that sees them led in a new epoch drops its own point (`Watcher::note_keepers`).
