# Operators' orders are rows of the database

## The problem

An order used to live in three places. What should become of a node was a key in etcd. The work was a task that belonged
to the connection of the command. The last step, taking the old node off the roster, was done by the command itself. So:

- Whoever could write to etcd could remove the storage nodes. The database nodes saved that on their disks and wrote it
  back, so it outlasted a wipe of etcd.
- A replacement by a node without a log was accepted and hung, while `status` said Healthy.
- A failover or an interrupted command left an order half done, and nothing could call one off.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| Keep orders in etcd, and sign them | A signature stops forgery. It does not stop the replay of an order that was aborted, or the deletion of the abort. That takes a counter in a place that we trust, and then the order may as well be there |
| A record of its own in the log, like the placement | Every page store would have to keep it in its manifest, copy it and serve it |
| A row in the first tree, beside the catalog | Chosen. It is fenced, durable and repaired like any other row, and takes no new format |

The price is that an order needs a primary that can commit. Each order needs one for its work anyway. A backup holds the
row too, so the row names its cluster, and a restored cluster ignores it.

## Steps without memory

Ten times a second the primary takes one step of each outstanding order. A step asks again for what the order wants and
looks at how far that has come, without waiting. Only four states are stored: running, aborting, done and aborted. So
resuming after a failover is not a path of its own, which could go untested.

Two mistakes were found by thinking through a failover at each step:

- A new primary's list of page stores is empty both when the pages are not spread and when it has not learnt the
  placement yet. An abort took the second for the first, and would have removed a node that still held shards. Steps now
  wait until the placement is known.
- An order can be aborted before its first step shows. If the primary dies just then, the next one finds a learner or a
  draining store, and would go on with it. So a new primary repeats the aborts that it finds.

We first meant to allow one storage order at a time. But a drain takes hours at full size, and a keeper that dies
meanwhile must be replaceable. Orders now exclude each other only if they name the same node.

## What is left in etcd

A notice that a node was removed. Its only reader is that node, which logs a warning. A database node still keeps the
removed names on its disk, for the time before it leads, but takes them only from the orders or from the administrator.
`status` leaves out the nodes that the primary says were removed.

Memory nodes and page stores still join by being started, which takes their role's credentials. On separate machines
there is therefore no order to add one, and `status` shows the moves of shards that follow.
