# After a power cut without etcd, a second primary could depose the first at once

## How it showed
Found by an independent test of [the wait for etcd](log-candidate-outran-etcd.md).

## Cause
Only a random delay kept two candidates apart. One that had begun went on whatever it saw, and one that had lost tried again with a higher epoch.

## Fix
A candidate remembers the epoch of the vacancy, and gives way if a keeper has promised a later one to a rival (EL10).
After a split vote it takes a majority, so only one gives way. A successor that was appointed never does.

## Tests
`test_a_power_cut_without_etcd_elects_one_primary` and `Election.GivesWayToARival*`.
