# The log protocol

**In short.** A storage node that restarts cannot know whether its disk is an old copy. So it has no vote until the
primary's log writer has seen it catch up, and has *admitted* it. [docs/internals/log-protocol.md](../docs/internals/log-protocol.md)
describes the protocol, and [checking-the-log.md](checking-the-log.md) how it was checked.

Most of the protocol is well trodden, and we followed the path of Raft and of Neon's safekeepers: one writer for each
epoch, a history of epochs to find where two logs part, and a marker that commits an inherited log. The open question
was the node that comes back.

## A node cannot vouch for itself

A disk put back from an old copy passes every checksum, so a node that has restarted must be assumed to have forgotten
something: a commit that it acknowledged, or an epoch that it promised. All of the following were reasoned about on
paper; only the last was built.

| Option | Why not |
|---|---|
| Trust a disk that looks whole | One rollback and one failover lose a commit. Planted later: the simulation finds it at seed 8 |
| The node asks a majority of its peers what it may have promised, and catches up with that | Our first plan. It misses what is under way: A acknowledges x, forgets, and recovers from B and C, which do not have x yet. Then C acknowledges. The writer counts A and C, and only C has it. The same goes for a promise |
| The same, but a candidate announces its epoch to a majority before it asks for votes | Repairs that story, and falls to the same one told twice, since the announcement can be forgotten as well |
| Every restart forces a new epoch | The promise in flight is still lost, and a restart would interrupt the primary |
| The writer's lease proves that nobody else was elected meanwhile | Would keep going with one node dead and another restarted, but makes commits depend on clocks |
| **The writer admits the node** | Chosen |

Only the writer counts acknowledgements, so only it knows what the node may have confirmed in its previous life, or
*incarnation*: at most what the writer had sent. That leaves forgotten promises, and for those a candidate asks twice.
If the same incarnations answer a round that began after all had promised, there was a moment at which a whole majority
held the promise, and any later recovery meets one of them. It costs one round trip in an election and nothing in a
commit. One small class, `RollCall`, serves both uses.

The price: without a primary nobody is admitted, and a cluster with one node down does not survive the restart of a
second. We looked for a rule between "a majority of admitted nodes" and "everyone", and there is none: with one node
absent and the unadmitted making up a majority with it, a commit may lie on exactly those. The way out is
`--trust-disk`, with which the operator vouches for a disk.

## Smaller choices, reasoned and not measured

- **A keeper that lags fetches from its peers, not through the writer.** The primary's link is the scarce one, and the
  same request repairs damage.
- **A keeper frees log by the lesser of its own checkpoint and the majority's.** As a planted bug, we let any one node's
  checkpoint stand for the majority's, and the simulation did not object. We believe that the simulation was right: as
  long as every node keeps the log that its own pages lack, the majority rule only spares a lagging node from copying
  pages. That no longer holds once pages are [spread](placement.md).
- **The membership lives beside the log, not in it.** The log stays a stream that keepers do not interpret.
- **A member is known by its address.** Ids would need a second table that can disagree. Two addresses of one process
  are recognised by its incarnation. A cluster cannot move to other addresses except by replacing its nodes, or through
  a backup.

## The rules of timelines

A log is a series of **timelines**, each with an id and a start. That list is its **lineage** (`src/log/protocol/lineage.h`).

- The first is the **origin**. It is zero for an empty database. For a restored one it is a digest of the source's cluster,
  timeline and position, and of the first placement. So every node works it out by itself, and equal restores agree.
- The first writer begins a timeline under a random id, which also names the whole **history**. So two restores to the very same
  position part at their first byte.
- A later writer begins another, unless a majority of the keepers **vouch** for the present one: each has been running since a
  writer admitted it, or since it voted for the writer that began the timeline. `--trust-disk` does not make it vouch.

So a failover stays on its timeline, and a start of the whole cluster begins a new one. Nobody can tell that start from the
start of an old copy, and nobody needs to. A timeline never uses a position twice, so a **point**, which is a timeline and a
position, names all log before it. A lineage *includes* a point if it has that timeline, and has not left it before that position.

| Who | Keeps | Is checked |
|---|---|---|
| Keeper | The lineage, in its control file | Against the other ballots in an election, against a writer before its epoch is looked at, and against a peer in each fetch |
| Page store | Its point, in its manifest | By itself with every batch of redo, by a keeper with every report, and by a primary, a peer, a backup or `verify` on every connection. Whoever keeps its pages asks again after each copy. A primary takes no placement from a node whose store fails that |
| Memory node | The point of its newest page | At each hello |
| Backup | Its point while it is taken, and the lineage in its label | With every batch of redo and every piece, and when it is chosen as a base or expired |
| Archive | The history, the timeline, its parent and its start, in the name of each file | By the keeper that writes it, and by a restore |

Three rules cover a log that is still at its origin, which every attempt's log continues equally well:

- An election fails if a majority of the keepers have never been asked for a vote, and another has had a writer.
- A keeper that has never had a writer follows only one that it has voted for, or that a majority follow.
- A store without a log enters a timeline only on the word of an admitted keeper.

A lineage remembers its last 65,536 timelines, at 16 bytes each, so a node may be off for that many starts of the whole cluster and still
come back by itself. What is from before those cannot be told from another history, and is treated as such. All that was written before there were timelines is on timeline zero,
which the next writer continues.
