# A storage node of another history was believed after 256 starts of the whole cluster

## How it showed

Found by the fixer of the histories, who listed it as a known issue in `3fcb4781`. A store had seen what followed a copy of the directories. It stayed off while that copy was put back and the cluster was started 256 times.
Then it was taken for one that had only been away, and kept its pages. A keeper was believed in the same way.

## Cause

A lineage remembered 256 timelines, and accepted any point from before those. To refuse them would have locked out stores that were off while the
keepers restarted in a loop, and they may have the only copies.

## Fix

A point on a timeline that the lineage lacks is never accepted (LI4). So that nobody is locked out, a lineage keeps 65,536 timelines. The control
file grows with it, and takes its room ahead of need. Fetches of log, and replies with redo after the first on a connection, carry only the last 256.

Two other designs were rejected. Forgetting only what lies before the checkpoint needs a checkpoint that survives a restart, and still has no bound while the
stores are away. Emptying such a store by itself can destroy the last copy of a page.

## Tests

`Lineage.DoesNotIncludeWhatFollowedACopyHoweverLongAgoThatWasPutBack`,
`Histories.AfterManyStartsAStoreOfAnotherStillStopsAndOneThatWasOnlyOffComesBack` and `ControlFile.GrowsWithTheLineageAndEitherCopyIsEnough`.

## Cost

Each start of the whole cluster adds 16 bytes to every save of a control file, every ballot and every backup's label, up to 1 MiB. `3e16284` cannot
read a lineage of more than 256. A storage node that is off for over 65,536 starts is refused and must be emptied, and so is one whose timeline
`3e16284` had forgotten already. If that happens to all three holders of a shard, it takes a backup.
