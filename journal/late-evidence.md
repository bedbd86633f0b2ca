# Late evidence counts too

## The problem

[Records forbid](records-only-forbid.md) an election among former keepers, but only if they answer during it. A test on real processes started etcd and the present keepers 12 s after such an election.
The primary still served the old log 20 s later. It had also overwritten etcd's record, which was the best proof against it. Two rules allowed that: the writer replaced whatever record it found,
and a memory of an earlier epoch forbade nothing (RL3), although former keepers count their own epochs.

The election itself cannot be prevented. Everything after it can, so the rule (RL6) is that evidence has the same effect whenever it arrives.

## What counts as proof

| Option | Verdict |
|---|---|
| Any membership that has retired one of the writer's voters | It stops valid clusters. The step that retires a keeper may reach nobody but etcd, and the next writer may undo it. SPIN finds that ("a retirement counts before it is committed") |
| Only retirements that a later step shows to be committed | Sound, and kept. But alone it misses a fork after one replacement ("late evidence has no position"), and old copies of keepers that were never replaced |
| Compare the memberships' versions | A fork counts its own versions, as it does epochs |
| A durable point that the writer's lineage lacks | Sound, and kept. etcd's record now has the point at which it was written. It is still written only when the membership or the epoch changes |

We first believed that a fork needs two replacements while only one present keeper has an old disk, and that a sound etcd always proves it. SPIN refuted both. One replacement is enough if another keeper lagged behind it.
If etcd then has only the joint step, which may never have been sent, the newcomer alone has the proof. So a keeper is also heard when only its incoming voters differ.

## What excuses a fork

| Option | Verdict |
|---|---|
| The mark of a log that is known to have gone back (LI5) | It is set only if the candidate had the evidence. A word for every disk, given while etcd is down, would be followed by a stop when etcd returns |
| Set that mark for every such word | Every `up --trust-disk` would lose all replication slots |
| Any mark in the lineage | One word, years ago, would excuse every later fork |
| A second mark for the word (LI6), and each memory lists the marks of its own log | Chosen. A memory is void exactly if the log has a later mark that the memory lacks. It changes no message and no keeper's file |

The word for a bare majority excuses nothing, as in an election.

## Who is asked, and who remembers

The primary asks once a second, away from the path of a commit. A failover still asks nobody, and goes by what the node already has. So a node that finds a proof saves it in place of its own memory:
otherwise it would be elected again at once by keepers that vouch for the fork, or as soon as the witness fell silent.

A keeper can make up a position. If any keeper's were believed, one liar could stop a cluster that two honest keepers carry today. So a keeper is heard only with a signed membership of other keepers,
and a membership whose voter this log has retired is void.

We did not make the cluster return to the earlier log by itself. Both logs may have acknowledged commits, so that choice is the operator's.

## What remains

- Commits that are made between the election and the proof are on a log of their own.
- If the keepers of the earlier log have kept running, their primary can go on, and only the messages of the fork's primary tell of the commits that it took.
- An override is a timeline, and one that has no log yet can be dropped. If the first primary after the word dies that early, late evidence can ask for the word again.
- A word that 0.4.0 took without any evidence left no mark. A node of the abandoned log that runs again after the upgrade asks for the word once more.

## The three limits that stay

- **The election.** The argument in [Records only forbid](records-only-forbid.md#what-no-protocol-can-tell) holds: both runs have the same bytes and messages.
- **A slot after the whole cluster was put back.** The consumer is then the only one who knows, and `0/0` says nothing. Refusing `0/0` after every start of the whole cluster would stop such consumers after each power cut. It is beyond A1.
- **Rows in the clear, and nodes that are taken over.** A node that applies redo must read and change rows, and A4 assumes that it is honest. Encryption at rest is not impossible. It is a feature that is missing, and loses no data.
