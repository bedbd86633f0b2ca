# The late stamps of a keeper that had been away took commits out of a restore

## How it showed
Found by the tester of the operator's tools. A keeper was killed, restarted, and caught up. Later one backup server lost its disk.
`restore --until` a time within that absence exited with 0, and had 1 of 30 rows that were acknowledged ten seconds before. Under
steady traffic it was refused instead, and blamed the clock of the good node.

## Cause
A keeper stamps log when it learns of it. Only one that began with an empty disk marked such stamps as late, and the vote of the clocks
ignored even that mark. So one late stamp stood against the only true one. Where the log in dispute was all from within a second of the last
agreed commit, the restore dropped it without a word, however long before the chosen time that was.

## Fix
A keeper knows whether it is up to date: for the last second it has heard its writer every 250 ms, and has had within 250 ms what that called
durable. That covers a restart, a freeze, a cut link and a slow disk alike. All other stamps are marked as doubtful, and so are those
after the archiver itself was held up (DT3). A marked stamp is only an upper bound (AK3). Two of them still count against a third that is
marked too, so that a wrong clock is found after a restart of all keepers.

The silent exception is gone. If an unmarked stamp would cost a commit from more than a second before the chosen time, the restore fails.
So does one that would end at log of which only one doubtful copy is left, unless that is the first log of a new writer.

## Tests
`AKeeperThatWasAwayDoesNotOutvoteTheOnlyOtherWhoseCopyIsLeft` tries four kinds of absence, with and without a failover, and the loss of
each server. `TheOneKeeperThatOutlivedTheOthersDatesTheirLastCommits`, four more tests of `ArchiveClocks`, and
`test/backup/test_keeper_was_away.py`.

## Cost
A doubtful chunk takes 32 bytes more, and a backup server's reply about a file of the archive has two other fields. Earlier archives have no
such marks: a time that they used to restore with commits missing is now refused, until the late node's directory is moved away.

What was left is in [backup 19b](backup-19b-times-without-a-witness.md).
