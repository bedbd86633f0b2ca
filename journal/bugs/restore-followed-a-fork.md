# A restore followed a log that had been given up (ops-1)

## How it showed
An independent test of the operator's tools let former keepers lead for a moment, while the present ones kept running. A restore then exited with 0, and lacked acknowledged rows that the archive had.

## Cause
`ArchivedLineage::find` saw a fork only where a timeline had two children. The true log had never begun a new timeline, so the abandoned one was the only child, and the rest of its parent was dropped.

## Fix
`check_is_only_way` asks, at each step of the lineage, whether the archive has log of the parent from beyond the child's start. If so, the restore refuses.

The way out used to be moving one branch's files away. That cannot work here, since one file of the parent has log from both sides of the fork. So `--timeline` names the wanted way, as `recovery_target_timeline` does in PostgreSQL.
Following the child if the operator had vouched for every disk was rejected: a copy that is started elsewhere for a test may be vouched for too, and inherits the archive.

## Tests
`Histories.ARestoreDoesNotChooseBetweenATimelineAndTheRestOfItsParent`.

## Cost
A restore reads each keeper's last file of every timeline once more. After a snapshot of running keepers has been put back, a restore from an earlier backup needs `--timeline`.
