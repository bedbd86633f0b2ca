# A killed keeper's late write overwrote what its successor had confirmed

An independent test of what the code assumes about outside systems found it (outside-1).

## How it showed

A disk took seconds over one write of the log, and let later requests pass it. The keeper was killed and restarted, and
confirmed new commits in the same blocks. Then the old write landed. With such a write on each keeper, or on one keeper and
a second disk lost, acknowledged commits were gone.

## Cause

A process that dies does not wait for its direct writes in io_uring. The request keeps its own file open, but not the
directory, whose lock we took as proof that the predecessor had stopped writing. Buffered writes, renames and `fallocate` run
on threads of the process, which share its descriptors, so the directory's lock does outlast those. So does every call without
io_uring.

## Fix

`Disk::open` owns the rule (D7 of `io/disk.h`), so it holds for every file, both back ends, the tools and the library. Whoever
opens a file for direct writes locks one byte of it, at an offset that is drawn for each process. The lock belongs to the open
file, so it lasts until the kernel has ended the last request. Every open for writing waits until no other byte is locked.

| Option | Verdict |
|---|---|
| Wait a fixed time after taking the directory | No bound on a write is known |
| An exclusive `flock` on each file | A node opens some files twice, such as the control file for its scrub, and would wait for itself |
| Shared locks, and a walk over the directory at the start | Each caller has to remember it, and `up` locks a directory in which nodes are running |
| Register the directory's descriptor with each ring | Every worker's ring would have to learn of every lock, and the library could not release it without ending the rings |
| A call that waits for the inode's direct writes, such as `fallocate` | That is each file system's own habit, and no promise |

The first draft left the lock to `close`. But files are closed through the ring without waiting, so a library that closes a
database and opens it again could have waited for its own earlier life. The lock is therefore released before the close.

## Tests

`test/storage/test_late_write.py` has a real disk that is slow in this way.
`RealDisk.AFileIsNotOpenedForWritingWhileAnotherProcessMayWriteToItDirectly` covers the lock. The simulated machine can now lose
its process and keep its power, and the log's simulation kills keepers in the middle of a write. The planted bug
`late-write-not-awaited` shows that it finds this, at seed 67. At first it did not, because the stores had flushed that log before anybody read it again.

## Cost

A restarted node waits for its predecessor's last write, and says so in its log. An open for writing takes up to three more
system calls, on another thread. A killed process of 0.3.0 has no such lock, so the upgrade stops nodes cleanly.
