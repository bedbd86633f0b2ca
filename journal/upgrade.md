# How a cluster gets to the next release

**In short.** All nodes run the new program in their own processes at one order, while gateways hold the clients. No protocol has to work between two releases, and no format changes before `finalize`.

## The problem

Each release up to 0.5.0 took a full stop, with a backup as the only way back. That stop also emptied the memory nodes, which [at full size stands for 54 minutes](kept-pages.md#the-problem) of low rates.

## Together, or one by one

| Option | Verdict |
|---|---|
| One node after the other, with both versions side by side | Each of a dozen protocols would need a version, and each pair of releases a test of mixed clusters. Only the handshake and the memory nodes' protocol had a version. Not built |
| **All at once** | Chosen. It costs a pause, which a gateway hides, and which a switchover costs too. Only the handshake and three services must stay compatible |

## Who decides that it has worked

The command may be killed, so it cannot. The log cannot either, since the question is whether the new program can write it. Both programs can read all data, so the verdict needs no consensus, and only has to end up the same everywhere.
It is therefore a value that only rises, which database nodes exchange with all others.

We first put *undone* above *confirmed*, so that any crash would win. But a node that is killed after it has served, and before it has heard the verdict, would then take the whole cluster back when it returns, perhaps days later.

`finalize` was first meant to count as soon as the primary had the order. A primary could then write new redo and die before anybody else had heard, and `upgrade --back` without it would be accepted. So it has two phases.

## Coming back from a crash

| Option | Verdict |
|---|---|
| Signal handlers in the new program that exec the old one | They trust the program that is on trial, and miss a failing loader and a hang. Not built |
| Leave it to the supervisor, by the record | That is what happens under systemd. `spillway up` has no supervisor |
| **A guard process of the old program** | Chosen. It also holds the descriptor of a memory node's pages, which so outlive the crash |

## The keeper's vote

Three restarted keepers need every one of them for an election, wait 0.4 s for a lease that they may have granted, and begin a new timeline. So a keeper passes its vote to the next program, with what its disk held after the last sync.
The model got a step for that before the code did, in which the disk may be swapped for an old copy during the exec.

| Size | States | Result |
|---|---|---|
| One upgrade and one restart, two writers, logs of two | 2,088,590 | No commit is lost |
| Three upgrades, two writers, logs of two | 1,205,690 | No commit is lost |

SPIN finds a lost commit if the new program does not compare the log's end, if it does not compare the promise, or if a keeper without a vote gets one.

## The copy of the program

A hard link would be free, but `cp` overwrites the installed file in place, and the link with it. So it is a copy, which takes 0.1 s for 80 MB. Nodes that share a directory share one.

A node goes by the release's name, and not by its build. Otherwise whoever rebuilds the program and starts an old directory would unknowingly run, and measure, the last build.

## A warm start

Memory nodes had private memory unless `--keep-memory` was given. It is now a `memfd`, which goes with the process but can cross an exec.

The primary's directory and cache are not passed on, since their layouts would become formats. It learns versions from the stores as after any cold start (R8), and its leaves are on the memory nodes.
Only inner nodes would come from storage, so it copies those into a `memfd` before the pause. They are plain pages, and R2 checks them like any other.

## Measured

`bench/upgrade_pause` runs the load generator with 512 connections through one gateway, and gives an order in its sixth second. The second release is `spillway_next`. All ran on 12 cores of a machine whose other 20
were overloaded by compilers, and which shared its disk with them. [The manual](../docs/performance.md#upgrades) has the results.
The misses are those of the first two or three seconds of the new primary. The flat-out rate on those cores was under a tenth of what the whole machine does, so the backlog after a pause at full speed is not measured.

On the standard rig, before the helper below, a pause of 0.66 s at the gateway had these parts. The rest of the latest payment's delay is the backlog.

| Step | Took |
|---|---|
| The primary drains, gives the log back, and forwards the last redo | 0.06 s |
| The slowest storage node stops, execs and opens its log | 0.43 s |
| Its page store opens | 0.08 s |
| The takeover, until the gateway has the primary | 0.09 s |

**A large store.** With `--scale 4096 --memory-nodes 4 --blank-pages 110000000`, each page store has 110 million pages in some 54,000 extents. Their redo was rewritten at random for 5 s before the load, but they were not busy
during the upgrade, since the tool that does that takes the log from the primary. The primary forgets cold blocks, so its directory was small. The stores opened in 0.4 s, of which 0.25 s is their wait for indexes.

**The helper that frees memory.** An exec first unmaps all memory, unless another process shares it, so a node starts such a process. A memory node of 420 MB on the standard rig was back 0.22 and 0.71 s after it had heard the order without that, and
0.11 s with it. The latest payment on the slow-motion rig went from 0.66 to 0.79 s to the figures in the manual. These are few runs on a busy machine, and none with a node of full size.

The gains of the flush before the pause and of the carried inner nodes were not timed by themselves. A test requires the second to save two thirds of a cold start's reads from storage.

## Backup servers

They are in no roster, and serve any cluster that has their secret. At first the operator had to restart them, and the archive waited meanwhile.

| Option | Verdict |
|---|---|
| Make their protocol outlive a release | It is the largest of all, and changes with each format of backups |
| They switch when a caller of another version greets them | A greeting proves nothing, so a stranger could give the order |
| They take part in the trial | One that is down would take the whole cluster back, though no payment needs it |
| **They follow, as a node that was away does** | Chosen. The order lists the archive's servers and those of `--backup-servers`, and database nodes tell them the verdict. The archive waits for that, which takes the 2 s of the trial |

Storage nodes may add files to a server's directory, so its programs lie only in a `--program-dir` outside it.

## What still grows

Nothing in the pause depends on the size of the database or of the primary's directory. Three things depend on that of one node:

- A page store reads its manifest, which took [0.75 s with 56,000 full extents](large-page-store.md#measured).
- It replays the log since its checkpoint. The flush before the pause shortens that to about the log of one round through its busy extents, and `log-limit` bounds it.
- A memory node indexes its pages again. The primary waits 1.5 s for that at most, and then reads them from storage meanwhile.

