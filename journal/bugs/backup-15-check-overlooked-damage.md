# check-backup passed with two of the archive's three copies ruined

## How it showed
It exited with 0, and said that the archive had no gap.

## Cause
It read one copy of each stretch, as a restore does.

## Fix
It also reads every file from the backup's end on, and names each that is damaged or unreadable, and any server that does not answer.
An append that is under way is no damage, nor is a torn one whose log the node has written again. Files that are missing show as log
that only one node has, although another has gone on beyond it, or that only one has had for 30 s of its stamps. A node that passes
over log says so in its next file, so any other gap in its copy is a loss too.

## Tests
`test/backup/test_check_overlooks_damage.py`, and the tests `ArchiveDamage`, and `ACheckTellsAFileThatIsLostFromTheGapOfANodeThatWasAway`.

## Cost
The check reads the archive four times and not once. The loss of one node's newest files has [its own entry](backup-15b-newest-files-lost.md).
