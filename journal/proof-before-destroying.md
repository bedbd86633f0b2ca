# Proof before destroying a backup

Several fixes had each taught one command about one missing file: [a label](bugs/backup-12-lost-label.md), [a piece](bugs/backup-08-missing-piece.md),
[any damaged file](bugs/backup-20-one-damaged-file.md). The class came back, as an [overwritten backup](bugs/backup-overwritten-without-a-label.md) and as
[log removed too early](bugs/backup-expiry-without-a-plan.md). The fact that was never recorded is that a backup is unfinished. It was inferred from what was not there.

| Option | Verdict |
|---|---|
| Refuse to resume if another backup rests on it | The backup itself is still overwritten. It is kept for unfinished backups of 0.3.0, which have nothing better |
| Never take a label back, and finish the other parts at the same position | A part that was restarted may have pages from beyond that position, or its log may be gone |
| Call it complete once the labels cover all shards | A server that dies at the wrong moment leaves a backup with one copy, which the same command cannot finish |
| A file that says "finished" | Its loss would again be a permission |
| A file that says "unfinished", on every part | Chosen. Its loss forbids, and a server that is rolled back is outvoted by any other |

Only the last was built. The marks are the second phase of a commit: all labels first, then the marks go, then the command exits with 0. If it is killed in between,
whoever next relies on the backup removes them: the same command, an incremental backup, or an expiry that counts it.

A backup on a single disk that is rolled back whole, to its middle, is unfinished by every sign, and can be resumed. Nothing could be restored from it any more.

`retention.h` has all these decisions and does no I/O. `file_faults_test.cc` removes, cuts short, overwrites and rolls back each file of a repository, and each directory, on one
server and on three. It then runs every command, and compares what can be restored.
