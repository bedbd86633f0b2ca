# While most keepers' disks hung, reads and large commits got neither an answer nor an error

## How it showed

The keepers answered, so the lease held, but nothing became durable. Once changed pages filled the cache, every miss waited
for as long as the disks did.

## Cause

The wait for a frame gave up only when the lease had run out.

## Fix

It ends when [no page at all has left for 4 s](pool-03-cache-deadlock.md). That alone was late, and never came while a few
clean pages went on changing places. So once [the log has stood still for 3 s](log-09-hung-disks-stopped-reads.md), the wait
also ends after half a second, with the cause.

A long statement that gets its frames, however slowly, still goes on.

## Tests

`test/log/test_hung_log_disks.py`, and `BufferPool.NorALogThatStandsStillAlthoughTheLeaseHolds`.

## Cost

During a stall of more than 3 s, a read that finds the cache full may fail, although it would have outlasted the stall.
