# `status` hid a dead node that had been forgotten and had come back

## How it showed
Found by the tester of [the fix for the forgotten node](roster-forgotten-node-came-back.md), which caused it. A forgotten node ran again and died, all while one standby was off. Once that standby led, `status` said Healthy without it.

## Cause
Only an answer from the node itself ended a forgetting, and that standby never got one. A new record had the same bytes as the old.

## Fix
O6. A record says when its node last had to write it, and a forgetting when it happened, though never earlier than the record that it drops. A later record counts at once. One that somebody has kept and put back is no later.

## Tests
`test_a_forgotten_standby_that_came_back_counts_for_a_node_that_was_off_meanwhile` in `test/operations/test_names.py`.

## Cost
Records have one more field, which older versions ignore. A node of such a version, or one whose clock is behind by more than it was away, still counts only once it has answered.
