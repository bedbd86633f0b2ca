# What an operator and an attacker found

The features for operators had tests, but nobody had used them as a stranger would. So the code was read as an
attacker would, and the guide was followed on running clusters.

## Ending a dropped user's sessions

`DROP USER` only kept the user from logging in again. An open session went on reading and writing for as long as it liked,
which is no answer to a stolen password. Three options, chosen by reasoning:

| Option | Against it |
|---|---|
| Read the account in every transaction | A lookup of one hot key in every payment |
| Compare a version of all accounts, and read again when it has risen | An idle session keeps its locks, and a long `COPY` runs to its end |
| **Tell the sessions**, when the change commits | They get no message, only a closed connection |

A session starts to listen before its account is read, so a login cannot slip between. Closing the socket is not enough, since
one message may hold thousands of statements; a flag stops those. A new password ends nothing: a pool that still had the old
one could not come back.

## Bugs

The first six were found by reading, and have tests now; the rest by following the guide.

| What was wrong | Now |
|---|---|
| `verify` stopped every split until it had finished, and so most payments | Below |
| `verify` left out the log. Damage there showed only when a peer needed that part | Each keeper reads its log, and the copies are compared |
| 128 idle connections to a monitoring port made the node look dead. The ports for clients and for nodes filled up in the same way | A full server evicts the oldest connection that has not logged in |
| At a failover the salts of unknown users changed and real ones did not, which told the real names | They are derived from the cluster's secret |
| A user who had taken every connection kept the administrator from dropping it | Three places are reserved |
| `status` asked only each node, and one with the wrong secret feels well. So does a primary that refuses every commit | `status` also asks what the primary sees, and names the trouble |
| With a wrong setting `systemctl start` succeeded, and the node failed in a loop | The units wait for the node's word |
| The guide's etcd collided with the one that Debian starts. A backup taken by root could not be restored by the user `spillway`. No command for certificates was given | The guide is mended |
| In an upgrade, nothing showed which node ran which version | `status`, the log and a metric do |
| One timeout of 0.75 s from etcd failed a command | All but `status` try for 10 s |

## Verifying while the trees change

Holding splits up for one subtree at a time was the first idea. It would still stall them for a miss, and pages that move
between the steps need the same reasoning as with no lock at all. So there is no lock: `btree/verifier.h` gives the two rules.
In 200 simulated runs of splits, merges and dropped trees, the walk began again 6,908 times and raised no false alarm. The old
verifier had no test that it could fail; three kinds of damage are now planted.

## Planned stops under load

`bench/planned_stops`: the standard rig at scale 1024, 100,000 transactions a second from 512 clients, on 27 cores of a Xeon VM
whose other cores were busy. In seconds; every run is shown.

| | Longest gap of 16 clients that reconnect | Until all 512 have logged in again | pgbench's longest wait |
|---|---|---|---|
| `switchover` | 0.17, 0.22, 0.31 | 0.41, 0.45, 0.61 | |
| SIGTERM to the primary | 0.25, 0.23, 0.24 | 0.35, 0.35, 0.40 | |
| Restarting a storage node | 0.04, 0.04, 0.05 | None was lost | |
| Restarting a memory node | 0.04, 0.04, 0.04 | None was lost | |
| `backup` | 0.07 | None was lost | 0.05 |
| `verify` | 0.05 | None was lost | 0.05 |
| `verify` as it was, stopping splits | 1.43 | None was lost | 1.85 |

That last pause grew with the data, here some 2 GiB.

## What it costs the main job

The limit was 3% with TLS off. On the standard rig at scale 1024, flat out, on a 32-core Xeon VM, with every node scraped and
the status page asked once a second. Two measures, since runs differ by more than 3% from one to the next:

- **A profile** of all nodes, twice, 4 s each, with inlined code traced to its source. Counters and histograms had 0.62% and
  0.72% of the samples. *All* readings of the clock, most of them for deadlines, had 1.0% and 0.8%. Serving the metrics,
  logins and OpenSSL had 0.02% at most. So 1.7% is an upper bound for all but what they push out of the processor's caches.
- **Taking them out.** A scratch build had no counters, histograms, timestamps for them, or password, and was not scraped. It ran as one
  database node and the real build as the other, over the same data, and they took turns of 3 s by `switchover`. Then
  they swapped places, on a fresh load. The other nodes were the real build throughout.

| | Real | Without | Each real turn against its two neighbours (30 turns; two standard errors) |
|---|---|---|---|
| Transactions a second | 194,300 and 183,500 | 194,300 and 185,200 | -0.6% +- 2.5% |
| Primary's CPU, us each | 45.8 and 45.5 | 45.1 and 45.0 | +1.3% +- 2.8% |

The turns alone do not quite exclude 3%. The profile does, and they agree with it. Logging in is in neither measure.

## The package, for real

Three Debian 12 machines under QEMU, with Debian's kernel 6.1 and systemd, set up by the guide. They were emulated, so this shows
function and no speed. Tried: install, create, start, backup, verify, switchover, restoring a node's directory, a wrong
setting, `kill -9`, a wiped disk, TLS everywhere, a reboot of all three, purge, and the archive in the package's place.

Then an upgrade node by node, to a later build, while one client inserted rows: all 141 that were acknowledged were there, and
two attempts were turned away during the handover. Both builds had the same formats; no change of format has been crossed yet.

When the host starved these machines, the primary changed again and again. Nothing was lost, but a primary needs
its cores: that is what `SpillwayPrimaryKeepsChanging` is for.

## A fresh start

On a debootstrapped Debian 12, as an ordinary user with sudo: `make demo`, the README's session, `make package`, and the commands of
the guides for users, backups, placement and changing a cluster. `bench/main_job/run`, `test/chaos/run` and `make fuzz` ran at small
sizes only. Mended: the demo fetched 622 MB, a browser and Prometheus among it (now 238 MB), and its first line showed the loader's
p99; the example of restoring to a time collided with the running cluster's port.

## Left as it is

- Nothing checks that all storage machines restored the same backup. The operator compares the positions that they print.
- Wrong passwords are counted and logged, but not slowed down.
- The monitoring port has no login, and commands with `--config` need etcd.
