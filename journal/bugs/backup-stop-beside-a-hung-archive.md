# An idle keeper could not be stopped while the disk of its archive hung

## How it showed
Found by the tester of the fix for [times without a witness](backup-times-without-a-witness.md), which had caused it. With the archive's file system
frozen, an idle keeper survived SIGTERM and SIGKILL, and `down` failed after 40 s.

## Cause
Since that fix an idle keeper writes a note each second. The kernel keeps a process while any of its threads waits for a disk, and so its ports and locks.

## Fix
A keeper with a local archive forks a child before it starts any thread, and has that append the notes (`AppendProcess`). The keeper waits only for a socket, which it can
give up. The child has none of its descriptors (AP1), and is killed when the keeper ends (AP2). A write that it was in may still land. That is a true note, at the
end of a file which no successor continues. If somebody kills the child, the keeper writes the notes itself, as before.

## What remains
The log is still archived by the keeper itself, as in all earlier versions, so one that waits with log cannot be stopped. So it is with one that is still reading its
files there after a start. The child could write the log too. But a successor goes on at the same position, and so may choose the name of a file that the old child is
about to write. Both would find it empty, and the late write would spoil log that counts as archived. Today the lock on the keeper's directory rules that out.

systemd waits for all processes of a unit, and so for the child, until `TimeoutStopSec` has passed. That was not tried.

## Tests
In `test/backup/test_hung_local_disk.py`, the case `idle` of `test_a_keeper_stops_while_the_disk_of_its_archive_hangs` fails on `22bcb8f`, and `busy` is expected to fail.
The two tests after it start the cluster again beside the children that wait, and signal a child.

## Cost
One more process for each keeper that has a local archive. Beside a disk that hangs, the stop waits 5 s for the last note.
