# A dead keeper's last report counted as room

## How it showed

One keeper was dead and another's disk filled. Commits went on to the third alone, and ended in 08007 instead of 53100.
After a failover nobody could lead, since the full keeper could not take that log.

## Cause

`CommitTracker::space` asked whether a keeper had been admitted, and not whether it was still there.

## Fix

Only keepers that are connected, and whose lease runs, count.

## Tests

`test/log/test_dead_keeper_counts_as_room.py`, and `Rejoin.TheRoomOfAKeeperThatIsGoneDoesNotCount`.

## Cost

None known.
