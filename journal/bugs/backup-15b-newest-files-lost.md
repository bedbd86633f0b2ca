# check-backup passed although a node's newest files of the archive were lost

## How it showed
Found by the tester of the fix for backup 15. With one node's newest files removed, or the last 30 s of two nodes', it exited with 0.

## Cause
What was left was exactly what a node leaves that has been stopped, which is no damage.

## Fix
Once a node's next file is durable, it adds a trailer to the one before, also after a restart. A node whose newest file has a trailer has
lost what followed. The check lists that node's files again before it says so, since the archive may have grown meanwhile.

Three losses still leave the very bytes of an honest archive, so no check of it can find them: the end of a node's last file (it may have been
killed then), all files of a node (it may never have run), and the files after one whose server was failing when the trailer was due.
If two nodes lose more than 30 s in those ways, the check still says that only one copy is left. They became [backup 15c](backup-15c-losses-without-a-trace.md),
which keeps the evidence elsewhere.

## Tests
`ArchiveDamage.TheNewestFileThatOneNodeHasLostIsNamed` and the tests after it, and
`Archiver.ACheckTellsANodeThatWasStoppedFromOneWhoseFilesSinceItsRestartAreLost`.

## Cost
One more small synced write for each file of the archive, and one more read of a file for each node in a check. Earlier releases pass over
a trailer, and a backup server of an earlier release refuses to write one, which does no other harm.
