# The chaos suite's second restore accused a sound cluster

## How it showed

Seed 6302, with the operators' faults, reported 1,283 violations and checked five workloads only in part.

## Cause

`restore_twice` spoils the lists of a first restore on purpose, with the clients kept out. It hid the clients' port, but not the readers' port that standbys got later.
And a restore loses every slot, as documented. The feed's last read then failed, which ended the checks of all workloads after it.

## Fix

Both ports are hidden. The slots are drained into the record before the backup, must show `lost` after the restore, and are made anew while their writers wait. So every commit must still be fed, once and in order.
A workload whose last read fails is still a violation, but no longer spares the others.

To leave the feeds out of such runs, or to excuse what was not fed, would have loosened the judge. To make the slots behind hidden ports would have taken one more restart, and the clients
would never have met the first primary of the second restore, which is the one that might use the pages of the first.

## Test

`test_a_second_restore_leaves_no_seam_for_standby_reads_or_feeds`.
