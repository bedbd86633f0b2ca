# An old record in etcd brought a forgotten node back for good

## How it showed
Found by the check of the promises. `drain-memory` had forgotten a dead standby, and its old record was put into etcd once. It was listed as down again, and `status`
stayed Degraded even after etcd was wiped. The same held for the name of a storage node that `drain-storage` had struck off.

## Cause
Forgetting left no trace, so that the node could come back. But a node that comes back writes the very bytes that an intruder has kept, and the database nodes put back any record that they have seen.

## Fix
O6. The roster keeps the names that were forgotten. A record under one counts only once a node has answered to that name, on a channel, or [if it was written since](roster-returned-node-hidden.md). Until then it is not put back,
and `status` leaves it out if it is down. It is not erased from etcd: a database node that was not told would put it back, and the two would never stop.

A database node that was down during the command, or was added later, has not been told. If that one leads and lists the node, repeat the command.

## Tests
`test_a_forgotten_standby_whose_record_is_put_back_stays_forgotten_until_it_runs` in `test/operations/test_names.py`.

## Cost
A node that comes back is known about 0.3 s later. `roster.json` and a database node's status have one more field, which older versions ignore.
