# A primary of former keepers went on after the present ones were back

## How it showed
Keepers 1, 2 and 3 had become 1, 4 and 5. The first three started on old disks while all others were silent, and elected a primary. Twenty seconds after etcd, 4 and 5 had returned it still served the old log, and had overwritten etcd's record.

## Cause
What others remember was judged only during an election.

## Fix
RL6, MR4 and EL11: [late evidence counts too](../late-evidence.md).

## Tests
`test/log/test_two_logs.py`, `LateEvidence.*`, `Fork.*`, and three more broken rules in `test/test_log_model.py`.

## Cost
The primary asks every storage node and database node one question a second. A copy of the keepers that is put back needs `--trust-disk` on each even if the node that remembers more starts later.
