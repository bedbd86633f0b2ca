# Two simulated stories failed once their schedules had moved

**Found by:** The whole suite, after other fixes had changed the simulation's traffic. Both tests are strict again.

## A restarted standby refilled pages that its replay should have kept
`Standbys.AStandbyThatRestartsReplaysWhatItsPoolHasMissed` saw 7 refilled pages, and allows 4.

The standby probed each listed copy with the version that it had applied. Its forwarder had yet to send that redo, so the memory node dropped the copy as stale.
A probe now names a version only once its redo has been forwarded. Before, 2 of 24 seeds refilled 8 pages. Now none of 44 refills more than one.

## `status` said Healthy, and then that a wiped store lagged
`Health.ANodeThatHasJustStartedOnAnEmptyDiskIsNamedUntilItHasItsPages` showed it in 13 of 24 seeds.

The first guess was a store near the limit for lag. In fact it had caught up, and the primary's picture was 0.3 s old: first from before the wipe, then from the copying.
A store now counts as well only once the primary has a report from its present life. All of 44 seeds pass. Healthy can come a second later after a store's start.
