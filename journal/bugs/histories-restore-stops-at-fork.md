# A restore to a time before a copy was put back ended where the copy was taken

## How it showed

A snapshot of the running keepers was put back. `restore --until` a time between the snapshot and that exited with 0, and had the state of the
snapshot. If the cluster had been restarted in between, it refused as "continued twice", though only one continuation existed at that time.

The advice of that refusal was incomplete too. It named one timeline, and the later ones of its branch then looked like log beyond a gap.

## Cause

The lineage was chosen from the names of the files, without regard to the time.

## Fix

Where the log has gone on in more than one way, a branch that every node saw begin after the chosen time is left out
(`src/backup/rebuild/archived_log.cc`). The refusal lists all timelines of both branches.

## Tests

`ARestoreToATimeBeforeACopyWasPutBackHasWhatWasThereAtThatTime` in `src/backup/histories_test.cc`, and
`NamesEveryTimelineThatHasToBeMovedAway` in `src/backup/rebuild/archived_lineage_test.cc`.

## Cost

A restore with `--until` reads a few more files for each start of the whole cluster since the backup.
