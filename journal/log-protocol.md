# The log protocol

[docs/log-protocol.md](../docs/log-protocol.md) says what it is. This says why. Epochs, histories and the marker are
well trodden, and we followed the path. The open question was the node that comes back.

## A node cannot vouch for itself

A disk put back from an old copy passes every checksum, so a restart must be treated like amnesia. All of the following
were reasoned about on paper; only the last was built.

| Option | Why not |
|---|---|
| Trust a disk that looks whole | One rollback and one failover lose a commit. Planted later: the simulation finds it at seed 8 |
| The node asks a majority of its peers what it may have promised, and catches up with that | Our first plan. It misses what is under way: A acknowledges x, forgets, and recovers from B and C, which do not have x yet. Then C acknowledges. The writer counts A and C, and only C has it. The same goes for a promise |
| The same, but a candidate announces its epoch to a majority before it asks for votes | Repairs that story, and falls to the same one told twice, since the announcement can be forgotten as well |
| Every restart forces a new epoch | The promise in flight is still lost, and a restart would interrupt the primary |
| The writer's lease proves that nobody else was elected meanwhile | Would keep going with one node dead and another restarted, but makes commits depend on clocks |
| **The writer admits the node** | Chosen |

Only the writer counts acknowledgements, so only it knows what the old incarnation may have confirmed: at most what it had
sent. That leaves promises, and for those a candidate asks twice. If the same incarnations answer a round that began after
all had promised, there was a moment at which a whole majority held the promise, and any later recovery meets one of them.
It costs one round trip in an election and nothing in a commit. One small class, `RollCall`, serves both uses.

The price: without a primary nobody is admitted, and a cluster with one node down does not survive the restart of a second.
We looked for a rule between "a majority of admitted nodes" and "everyone", and there is none: with one node absent and the
unadmitted making up a majority with it, a commit may lie on exactly those. `--trust-disk` is the way out.

## Smaller choices, reasoned and not measured

- **A keeper promises at once, and the successor waits for the lease.** If keepers refused to vote during a lease, a primary
  that is alive but useless could never be deposed.
- **Laggards fetch from peers, not through the writer.** The primary's link is the scarce one, and the same request repairs damage.
- **A keeper frees log by the lesser of its own checkpoint and the majority's.** We planted "free by any one node's checkpoint"
  and the simulation did not object. We believe it is right: while every node keeps what its own pages lack, the majority rule
  only spares a laggard from copying pages.
- **The membership lives beside the log, not in it.** The log stays a stream that keepers do not interpret.
- **A member is known by its address.** Ids would need a second table that can disagree. Two addresses of one process are
  recognised by its incarnation. A cluster cannot move to other addresses except by replacing its nodes, or through a backup.

## What the checks found

The **model** (spec/) found no error in the rules as built, and a lost commit for each of seven rules that we then broke,
including the second round of votes. Its first version needed 55 million states for one restart. Erasing what a writer can
no longer use, and letting keepers fail in order, brought that to 804,303.

The **simulation** passed 8,000 seeds at once, which proved less than it seemed. Planting bugs showed it: "acknowledge before the
majority" survived to seed 291. Our guess is that with all 23 faults in every run, most of a run was spent without a majority. Now each seed
draws a subset of the faults, and the cluster is often split between two rivals.

| Planted bug | First failing seed found, before | After | Seen as |
|---|---|---|---|
| Acknowledge before the majority | 291 | 3 | A read misses a commit |
| Do not wait out the lease | 730 | 3 | A stale read |
| Feed undurable log to the page store | 133 | 3 | A read misses a commit |
| A restarted node votes | 38 | 8 | Pages disagree |
| Free log before the checkpoint | not tried | 1 | Never heals |
| Write without syncing | 1 | 37 | Never heals |
| The longest log wins | 661 | 101 | Never heals |
| No cut at the divergence | 242 | 101 | A node never rejoins |
| Admit without catching up | 68 | 398 | Never heals |
| Admit without a proof | not in 2,048 | 1926 | A read misses a commit |
| No marker | not in 2,048 | **not in 2,048** | |

"Never heals" is mostly the protocol's last line of defence at work: an election or a keeper that finds durable log missing
refuses to go on. The seeds change with any change to the code's timing; `test/simulation/planted_bugs/run` prints the current
ones. Run again after pages had been spread over more nodes, it found all ten, the hardest at seed 1264. The last bug needs four epochs and a crash in the instant between a catch-up and its marker. SPIN finds it, and a named
test pins the rule, but it is not among the patches.

**Bugs in the real code**, and what found them:

- The history of epochs was never pruned when writers came and went quickly, since none stayed to say what was durable. Found by
  the test with 100 failovers. A writer now says so as it leaves.
- An append that overlapped the log's end in the middle of a group was taken, and cut off again at the next start. Found by the
  fuzzer in a minute. It takes a writer that contradicts itself, but "nothing is lost" was not true.
- A ballot with a history from the future gave the winner an invalid history. The fuzzer again.
- Recycling renamed a segment twice with no sync in between. A power cut that kept only the second renaming left one file under
  two names, so that freeing the old would have overwritten the new. Found once in about 20,000 seeds, and only because the count of files
  was one over the limit. ext4 keeps renamings in order, but nothing promises that.
- The throttle took hours to reach its error: see [back-pressure.md](back-pressure.md).
