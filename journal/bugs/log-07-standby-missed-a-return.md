# A standby never learnt that a removed keeper had come back, and in the end could not take over

## How it showed

After each keeper had been swapped out and back in, the primary died, and the standby said that no storage node had
registered.

## Cause

The command tells every database node of a removal, and only a primary learnt of a return. A standby left the addresses
of removed nodes out of its elections.

## Fix

A standby asks every keeper that it has ever known, since the keepers know the membership. If one that it takes for
removed turns out to vote, it takes the mark back, so `status` does not hide that node while nobody leads. The notice in
etcd is withdrawn too.

## Tests

`test_the_standby_takes_over_after_each_machine_was_swapped_out_in_turn` in `test/log/test_reused_node_name.py`.

## Cost

A standby goes on trying to connect to the addresses of former keepers, ten times a second. It waits for them only when
the members' answers are split or too few.
