# A statement that spilled to a hung disk could not be ended, and kept its locks

## How it showed

It was a known issue at `3e16284`.
With the primary's file system frozen, a sort ignored its timeout, a cancel request and `pg_terminate_backend`. After a switchover that
node could not lead again. And once it had a roster to save, it no longer looked at etcd, so no further memory node could join.

## Cause

A task waits for the ring until the kernel is done with its buffer. Some calls, such as `ftruncate`, `mkdir` and `statvfs`, were even made
on the worker itself, and would have stopped all its tasks. The roster was saved by the task that watches etcd.

## Fix

- Temporary files are served by threads of their own (`io/real/blocking_calls.h`), from a copy of the buffer, so a call can be left behind.
  The waiter looks at its `InterruptScope` every 20 ms and gives up after 30 s. While such a call is overdue, others fail at once.
  That covers sorts, builds, the history of old snapshots, and the cache of old rows, which waits only 500 ms since it can be done without.
- No call to the disk is made on a worker any more (D6 in `io/disk.h`).
- The roster is saved by a task of its own. The start, and the removal of a node, wait 3 s for it.

Cancelling the request in the ring was rejected: a thread that waits for a frozen file system does not hear that.

## Tests

`test/operations/test_hung_temporary_disk.py`, and `HungCalls.*` in `src/io/real/blocking_calls_test.cc`.

## Cost

What is written to a temporary file is copied once more. A process may have up to 32 threads for those files, and some for other calls.
A disk that stalls for over 30 s fails the statement, or the restore, with an I/O error.
