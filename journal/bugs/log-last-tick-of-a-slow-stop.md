# A restore could not reach a clean stop during which the keepers had stalled

## How it showed

`test_damage_to_the_archive_is_covered_by_another_copy_or_refused` failed once in CI. An independent test of the operator's tools paused its nodes at random, and it then failed 21 of 139 times.
Each time, a restore to a moment just before `spillway down` was refused. None lacked a row.

## Cause

Only the primary's last tick can prove such a moment. The primary waited 100 ms for that tick to be durable, and wrote none at all if its lease had just run out.
That limit suits a switchover, where the successor is waiting and will write a tick of its own. At a stop nobody is waiting, and no tick may ever follow.

## Fix

A node that is being stopped waits up to 3 s, first for its lease and then for the tick. It gives up as soon as a majority of the keepers is no longer connected, so dead keepers cost nothing.
Keepers that are silent for longer than the writer keeps their connections still leave the moment unproven, and the restore then refuses, as K5 says. The test is unchanged.

## Tests

`Commit.TheLastTickOfANodeThatStopsOutwaitsKeepersThatStall` and `Commit.ANodeThatStopsDoesNotWaitForKeepersThatAreGone`.

## Cost

While the disks of most keepers hang, the primary takes 3 s longer to stop.
