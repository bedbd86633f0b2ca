# Without a majority, whoever queued behind an idle transaction got no error

## How it showed

An independent test of the log killed two keepers while a session held a row and sent nothing. An UPDATE of that row had no answer after 10 s (W5).

## Cause

No wait for a lock looked at storage. A queue drained only if its head met the outage itself.

## Fix

`LockWaits::wait`, which serves rows, trees and advisory locks, looks twice a second. It fails with the log's explanation once the outage has lasted
the 3.9 s that a commit would wait.

That time counts from the start of the outage and not of the wait, or a statement that needs several locks could wait that long for each.
Two looks in a row must see the outage, so that a primary which was frozen has half a second to renew its lease.

## Tests

`test/log/test_lock_queues_without_a_majority.py` queues for a row, a shared row, a key, a table in both ways, and an advisory lock. The last was
refused after 4.0 s. Without the fix it runs into its timeout of 30 s. `Locks.AWaitOutlastsAShortOutageOfStorageButNotALongOne` pins the time.

## Cost

An outage of over 3.9 s fails all waits, also those of schema changes and for advisory locks, which used to sit it out. Those now wake twice a second,
as other waiters did already. A wait of under 5 ms never looks.
