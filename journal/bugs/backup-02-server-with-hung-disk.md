# One backup server whose disk hung stopped all writes, and `backup` hung

## How it showed

The disk of one server of three stopped answering. Every keeper's archiver came to that server and stayed there, the log filled, and all
writes were refused. `backup` never gave up.

## Cause

The server said "working" every second whatever became of the call, and callers waited for as long as it did.

## Fix

Each kind of call has a time limit, after which the server refuses it as timed out. Callers treat that like a frozen server. While an append
is overdue, further ones are refused at once, so that they do not gather in the server's memory.

An archive in a local directory has no other server to turn to, so there the log must fill. But nothing named the archive. A write that has
waited for 10 s now counts as its trouble, for `status` and for the refusal.

## Tests

`test/backup/test_server_with_hung_disk.py`, and `OneWhoseDiskHangsSaysSoAndTakesAppendsAgainWhenThatPasses` in
`src/backup/server/backup_server_test.cc`. `ALocalDiskThatHangsIsNamedToo` is in `src/backup/archiver_test.cc`.

## Cost

A server that takes more than 10 s for an append, and one more for each 256 KiB, is passed over. A hang in the middle of a restore or a check
still costs up to 10 minutes or an hour.
