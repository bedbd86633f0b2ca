# A standby that was a few seconds behind started cold

## How it showed
Found by reading, after the standby's replay was measured at 1.4 times the target's log. A stall of 1 s then takes 2.4 s to make up.

## Cause
A takeover waited 3 s for the replay. It then threw away the directory and the cache, which costs minutes of slow service.

## Fix
The wait of a minute that this entry describes broke W4, and [has been replaced](../replay-without-a-barrier.md#a-takeover-that-finds-the-standby-behind). FT7 stays.

The takeover waits while the mean pace is at least 1 MiB a second and would finish within a minute (FO4). That time does not count against the takeover's own limit.

The first version judged each half second by itself, and gave up in the test when one batch was late. So a standby that has gained may now stand still for 2 s.

Waiting was not enough. The stores fall idle during a takeover, flush everything after 2 s, and the keepers then freed the log under the standby.
So a keeper now keeps what a standby has read in the last seconds, as it does for a store that lags (FT7).

## Tests
`Standbys.OneThatIsBehindLeadsWithinFiveSecondsAndIsWarmIfThatIsEnoughToCatchUp`.

## Cost
Clients wait longer for a standby that is far behind, up to a minute. Nothing changes for one that is current.
