# An old record in etcd confirmed former keepers

## How it showed
Found by an independent test of the check for a restored etcd, and listed as the known issue "old record of the keepers". Keepers 1, 2 and 3 had become 1, 4 and 5.
1 came back with an old disk, 2 with an empty one and 3 with its own. etcd was restored from a snapshot, and answered a hundred health probes. A primary started, and an acknowledged row was gone.

## Cause
`RollCall` let an empty directory answer for a seat if etcd's record was no newer. Whether that record was itself old was guessed from etcd's Raft index, which health probes raise.

## Fix
[No record permits anything](../records-only-forbid.md). The confirmation and the guess are gone. `status` tells what a candidate, or a primary without a majority, is waiting for. `spillway up` passes `--trust-disk` on, since a local cluster had no other way out.

## Tests
`test_former_keepers_elect_nobody[are-silent-probed]` and `test_no_record_confirms_restarted_keepers_*` in `test/security/test_known_keepers.py`, and "a record permits an election" in `test/test_log_model.py`.

## Cost
If most keepers restart and one has an empty disk, service waits for the operator. The operators of both simulations and of the chaos suite give their word in just that case.
