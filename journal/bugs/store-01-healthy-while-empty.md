# `status` said Healthy just after a store had started on an empty disk

## How it showed

A script replaced disks one at a time, and waited for Healthy before each. It was told Healthy at the first asking, wiped all three
holders of some pages, and lost them.

## Cause

Healthy was the absence of known trouble. An empty store takes itself for a sound one at the start of the log, and its figures said so
for its first 250 ms, or for as long as it reached no keeper. The primary did not look at which shards a store reports as sound.
A store also forgot, at a restart, the damage that it had found.

## Fix

- A store has caught up only when, in this life, it has learnt how far the log has come (`RedoSource::find_end`), has a checkpoint at that
  position, and has read all its indexes (S5). The flush and the checkpoint are hurried for it. A log that leaves it behind raises the position.
- Its figures are taken again as soon as it learns of a loss.
- The primary names a holder that does not report all its shards as sound, or that has not applied the log of three seconds ago. A new
  primary is not well until it knows the stores.
- The loss of a shard's soundness is written to the manifest at once (C3). After a restart, such a shard is not sound until all its
  extents have been read (T4). A quarantine is flushed like a repair.
- `/health` of a storage node is 503 whenever the node has trouble to tell. A keeper used to answer 200 as soon as it voted.

## Tests

`src/storage/store/health_test.cc` and `test/simulation/cluster/status_test.cc` ask at every millisecond of simulated time.
`Repair.DamageIsNotForgottenAtARestart`, `src/cluster/monitor/survey_test.cc`, and `test/storage/test_healthy_while_empty.py` on real processes.

## Cost

After each start a store flushes all the redo that it has replayed, and so writes one more run for each extent that changed. Healthy
comes that much later. A store that restarts in the middle of a copy reads the unfinished shards again, from its own disk.
No format and no message between storage nodes has changed.
