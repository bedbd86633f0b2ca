# A slot went on after an old copy was put back, or a page was taken without proof

## How it showed

A review of the promises found it. A consumer kept rows that the database had given up, and skipped new commits that had got the same positions.

## Cause

An old copy has the same bytes as a cluster after a power cut, and `release-page` works beneath the SQL layer.

## Fix

| Proof | Effect |
|---|---|
| The consumer's position | At a new timeline each slot notes the feed's end. Until it is streamed again, a start beyond that is refused (RP7). The slot stays, since the position may be a typing error |
| etcd or a database node, overruled by the operator | The election marks the new timeline's id (LI5), and a primary that finds such a timeline after its record loses all slots |
| `--without-proof` | The release first changes a note in the list of trees, and a primary whose record has another note loses all slots |

A jump of the positions at every new timeline would prove as much as the first, but would show as terabytes of lag after each restart. A flag in the winner's memory would be lost
if it died before recording the loss, and a field in the lineage would change every format that holds one.

The first version failed its test on a busy machine. All that etcd had yet recorded was a later epoch, and the election's own promises made the old copies look as if they knew it.
Under the operator's word, a later epoch now counts whatever they have promised.

## What is left

If everything is put back, etcd too, and the consumer starts at `0/0`, nobody knows anything that differs from a power cut. Take two runs. In the first, the cluster stops and starts again.
In the second, it stops, its disks are imaged, it runs and feeds a row, and the images are put back. Every node then has the same bytes in both, and the consumer sends the same command.
F2 demands a stream in the first run, and N7 an error in the second. It is the expected failure "a whole copy and a start at zero".

| Option | Verdict |
|---|---|
| Compare the files' inodes or times of birth | An image keeps them, and a cluster that has only been moved would lose its slots |
| Refuse `0/0` after every start of the whole cluster | `pg_recvlogical` starts there, and would stop after each restart |
| Judge the position that the consumer confirms | It comes after the changes, and one that starts at `0/0` need remember none |

## Tests

`test/operations/test_slots_after_going_back.py`, and `test_a_copy_that_is_put_back_refuses_a_consumer_of_the_abandoned_history` in `test/operations/test_lost_slots.py`.

## Cost

After a start of the whole cluster, a slot's first stream waits for one commit, and cannot skip ahead of that start. One such start in 16 million draws a marked id, and loses the slots needlessly.
