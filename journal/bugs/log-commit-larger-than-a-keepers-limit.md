# A keeper whose log-limit was smaller than one commit never caught up

## How it showed

Found by the tester of the core. Two keepers had 512 MiB and one had 8 MiB, and a commit took 11 MB. The third stayed behind, and when another
keeper died, nothing committed any more.

## Cause

A group is sized by the room of a majority, and appended whole. A keeper skipped log only once its peers had freed it, and they kept it for that very keeper.

## Fix

A keeper skips a group that its limit can never hold, once the majority's checkpoint has passed it and a peer's log is seen to reach that checkpoint (M5).
Its store copies the pages, as after any skip. The writer leaves the fetching to a keeper that has no room for its next group and nothing left to checkpoint,
since only the keeper knows its limit.

Until that checkpoint, the commit is on the other keepers alone. If one of them dies in those seconds, writes wait until it is back, or until the
small keeper is restarted with a larger limit (the known issue "small keeper").

## Tests

`Lag.AKeeperSkipsAGroupThatIsLargerThanItsLimitOnceTheCheckpointHasPassedIt`.

## Cost

None with equal limits. No message has changed.
