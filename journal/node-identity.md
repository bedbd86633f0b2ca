# A storage node is the id of its directory, and a membership can be proved

## The problem

Five known issues had one root. A node was known by its address, and a membership only by what keepers said of it.

- Retired keepers could elect a primary on an old log, because an emptied directory answered for whoever had been at its address.
- A standby that had missed a replacement doubted honest keepers, because it took two of them to vouch for a change.
- Two directories of a page store were told apart by where the log stood at their first start, which older ones had not noted.
- An order could not find a keeper whose address was spelled in two ways.
- A roster that did not name its cluster was taken for that of any.

Each had an expected failure. Earlier fixes had added births, witnesses, doubts and a list in etcd, all to infer what nobody had recorded.

## What was chosen

[The protocol](../docs/internals/log-protocol.md#ids-and-seats) and [the placement](../docs/internals/placement.md#stores-that-were-removed) describe the result.
The options below were weighed by reasoning, unless a model or a test is named.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Is a membership a list of ids? | It is a list of seats, each an address with the id that holds it | A list of ids alone. `--create` runs on each machine by itself, and an upgrade finds only addresses, so neither knows the others' ids. An emptied disk must also rejoin with no order, so something has to say whose place it takes |
| Where does a keeper keep its id? | In its control file | In a file of its own. That could outlive the control file, and a keeper that had forgotten its membership would still pass for the member |
| When is it drawn? | At the first start | At `--create`. One created directory may be copied to all machines |
| When does a new id get a seat? | After the writer has a proof | When it is first heard. A deposed writer would then give an emptied former keeper its seat, and make the proof that it lacked |
| Is the id that an empty disk has displaced barred? | No. Only that of a replaced voter is | Barring it. A machine that boots once without its disk could never use that disk again |
| What does etcd hold? | The writer's membership, and a joint one before it is sent | What any database node remembers, as before. After a wipe, a standby that had been off would put back an old one |
| What confirms a membership? | A record that is no newer, or whose voters have all answered too | An equal record. A power cut between the record and the step would then wait for an operator |
| Does a newer record stop keepers with their own ids? | No | Yes. A copy of the directories could then not be put back beside the present etcd, which is one of the issues |
| What if a signature cannot be checked? | The voters must be the known ones | Refusing. Every membership is so after `--create`, the upgrade and a change of the secret |
| Is an emptied store at a drained address a newcomer? | Only under another name | Always, as ids alone would have it. An operator who deletes the directory and leaves the unit file would get the store back at the next boot |

The model `spec/former_keepers.pml` came before the code. With one old copy and two emptied disks it finds no lost commit in 3,789,478 states. It loses one within
about 120,000 states if any of its three rules is dropped. Its first form let etcd's record change as a step of its own, and had not finished after 100 s. Trying every
possible record inside the election, and leaving out steps that change no membership, took that to 6 s.

## What it costs

- A replacement waits while etcd is down. Without that wait an old record would be no evidence.
- A cluster in which no majority has stayed up, and one disk is empty, waits for etcd or the operator. A program that uses the library always waits then.
- The primary reads one key of etcd a second, on a worker other than the log's. A report has 8 bytes more. Neither was measured.

With two old copies among three former keepers the model still loses a commit. That is the same as a copy that was put back, which has to serve.

## What went wrong on the way

A repeated `drain-storage` first barred the id that the primary had last heard of. The random operator of `test/operations/test_removed_stores.py` found that this
missed a directory which had started a quarter of a second before, although the command called it deletable. An order now waits for the keepers' next answers before it ends.

A keeper was not always told that it had been retired. The writer hung up on the first report of one that was no longer a member, and the news was still in that connection.

## Two smaller changes

`--trust-disk` leaves a mark in the directory, and counts again only after a start without it. A mark alone is not enough, since an old copy of the directory may be from before the flag
was set. So the node also says in its record in etcd that it has the flag, and reads that record before it uses it. Refusing the flag in configuration files was rejected: it would stop
nodes that start today, and a unit file would still keep it.

That left a loss: the flag left in place, a copy from before its first use, and no etcd. Nothing on the disk or in the settings can tell that from a first use, since both can be replayed.
So the node then asks for an act: it makes a file, and trusts its disk when it sees that file go. A command would do as well, but needs etcd to find the node, or an address and a new service.
Making the start wait was rejected, because a node that its peers could admit would stay away.

## An etcd that was restored

One loss remained for a long time, "old record of the keepers": with etcd restored from a snapshot, its old record confirmed former keepers. We had held that this looks exactly
like a power cut with one emptied disk, which must heal by itself (H1). That was wrong. A restore keeps etcd's keys and revisions, but begins its Raft log anew.

| Sign of a restore | Verdict |
|---|---|
| etcd's cluster id | It is a hash of the members' addresses and token, so a restore in place keeps it |
| A lease on the record | Snapshots keep leases, and a power cut outlasts them |
| The Raft term | It is 2 both after a restore and in an etcd that has never restarted |
| The Raft index, less the revisions since the record | Chosen. Each revision takes an index, so this never falls in one etcd, and writes after a restore do not raise it |

The record holds the index from just before it was written. Elections and refused writes raise the figure again by one each, so the first reader that sees it too low withdraws the record.
The expected failure called `Election` with the very arguments for which its neighbour demands an election, so no fix could have passed it. Its successor restores a real etcd.

This narrows the loss, and does not end it. Each `GET /health` also takes an index without a revision, and a cluster's first record names a low one (12 on a local cluster). After 30 probes of the
restored etcd, the former keepers elected a primary again. So the primary writes the record anew whenever the figure has doubled, and an etcd that is always probed needs about half of its former
life to pass. No margin is a proof: an etcd that gets its first probes after the restore is an expected failure.

An old copy of etcd's own directory, beside old copies of every keeper in reach, is still taken for what it is: a copy of the cluster that was put back.

## Switchovers

At a switchover the old primary makes the claim in its successor's name, and renews it for 1.5 s. So all other nodes stand back for 3 s, which is also the most that a successor which hangs can cost.

The cluster's simulation later showed two nodes deposing each other every 0.6 s, which looked like the same fault and was not. One of them reached only a sound keeper and one whose disk hung.
Both answered its survey, so it kept taking the sound one's promise, and could never win. A survey now leaves out a keeper whose disk hangs.

## Names, addresses and repeated commands

Several orders may run at once, but not about the same node. A node that an order has removed is no longer shown or used,
even if it is started again later, and its process should be stopped. With `--dir` the command does that, if it is still watching or is repeated.
A keeper that was removed may come back under its old name, with an empty directory, as the newcomer of a later `replace-storage`.
A storage node without a log is known by its directory, which cannot change its address. A directory that was drained stays out under any name, and its former
names leave the list with it. A new one joins if it has another name or another address. Once one has joined at the same address, the old directory stops as soon as it reaches a keeper.
A store that is down and has two names is drained by its address. That removes every name that is listed there, so a new one needs yet another.

To forget a name takes no order. The command tells each database node, and names those that it could not tell. Repeat it if one
of those brings the name back.

A command reports only what still holds. Once a later order has named one of an order's nodes or addresses, repeating the
command gives a new order or is refused, and `abort`, or a command that was suspended meanwhile, fails and names that later order.

A switchover is over in a second, and is not stored. Before the primary disturbs any client, it makes sure that its
successor runs and reaches a majority of the storage nodes.
