# The lead follows the service

**In short.** Both database nodes measure the same five things, and one rule with one damping decides whether the primary hands over. Nodes resend a lost packet after some 10 ms.
A standby checks the passwords of callers only while its primary has no client.

## The problem

A dead primary cost 0.5 s. But one that lived kept its lease, whatever it had lost. With its pool dead it carried 17% of the load for good, beside a warm standby. Cut off from its clients it carried none, and `status` said Healthy.
With 5% of its packets lost it was 4 s late. There were two ways to hand over already, for a primary that crawls and for one that reaches no copy of some pages, each with its own timing.

## Numbers

The rig has three zones, each node in its own network namespace, two workers, scale 4096, four memory nodes in each pool, and storage that gives 2,700 pages a second. It ran on 12 cores, with 9,000 transactions a second from 256 clients.
A fault lasts 12 s. Delay counts from when a payment was due, and p99 is the median of the seconds. Each figure is one run. Those of 0.4.0 were taken on another day, on a busier machine.

| Fault | 0.4.0 | Now | The lead moves |
|---|---|---|---|
| None | p99 3 to 35 ms | p99 3 ms | No |
| The primary's pool dies | 17% of the load | All of it; longest delay 0.47 s | In the third second |
| It is cut off from its pool | 17% | All; 0.46 s | In the third second |
| No client reaches it, and each gives up after 2 s | None | Longest delay 6.1 s, of which the clients' timeouts take 2 before anybody calls the standby | Within 4 s of that call |
| It loses 1% of its packets | p99 110 ms | p99 6 ms, which the early resends gain alone | No |
| It loses 5% | 70%, and 4 s late | All; p99 24 ms until the handover, and then 6 ms | In the fifth second |

In the chaos suite's table of limits, at scale 4096 and 10,000 a second on those cores, the standby's first commit came 2.7 s after the pool was killed, 3.0 s after it was cut off, 3.9 s after the clients were, and 3.4 s after 5% of loss began.
With 5% lost between the zones, or to one keeper, the lead stayed, and `status` named the link.

Until the lead moves, [the other pool](asking-the-other-pool.md) serves the misses. That is why the first two rows are not 3 s late.

## The rule

| Option | Verdict |
|---|---|
| One score for each node | The weights would be made up, and a small difference in each could add up to a handover. Not built |
| The standby decides | It hears nothing from a primary that crawls under load ([slow-machines.md](slow-machines.md)). Not built |
| **Five measures in order of weight; far better in one, and sound in those above** | Chosen. No two nodes can each outdo the other by processor, pool or links, which a test checks over a grid |

The primary asks only while it is impaired itself, so a sound cluster pays for a look at each socket's counters five times a second. The successor always fences the primary, which costs the lease's 0.4 s.
Stepping down first would save that, but would leave no primary if the successor then failed to win. A primary that lacked pages used to do so.

- **The pool** is measured in pages held by nodes that answer, not in nodes. So a pool that has restarted empty counts as lost, and one that only grows does not.
- **Loss** is the median over the peers, net of what the peer reports as duplicates. A sum would blame the primary for one keeper's bad link. The standby sends little, so it is held to its mean.
- **2%** is where early resends stop hiding the loss. A lower bar would also take the loss that a full link causes, which follows the lead.
- **One starved worker** now makes a node crawl, by the 15% that held for the log's writer alone.

## The damping

Before, a node that had crawled three times declined for up to an hour, even when its successor later crawled for another reason. Ending that rest at the next good trial, as was proposed, would have removed the damping, since every handover follows a good trial.
So the penalty now goes with the lead, and it is the primary that holds on. A good minute clears it. Trouble that follows the lead at once moves it four times in the first minute, and twice an hour in the end.

## Callers as evidence

A standby refuses before it knows who calls, and anybody can call. So it has to check a password.

| Option | Verdict |
|---|---|
| Always check | Every client that lists the standby first would pay twice for its login, and `pg_isready` would call a standby ready. Not built |
| Compare the rates of calls and of logins | One misconfigured client could take the lead from a primary with a light load. Not built |
| **Check only while the primary has had no client for a second** | Chosen. A session in a statement counts as a client, so a full log or a long report moves nothing |

The standby asks the primary for the verifier, since it has no catalog unless it serves reads. The answer is the same whatever the password, and guesses are slowed as on the primary.
`pg_isready` takes the question for a welcome. So a caller that hangs up at it is not asked again for ten minutes.

At first the primary spoke of its silence only once the standby had reported callers. But clients that are cut off time out together, so their first round proved nothing, and the longest delay was 8.1 s.
Now it also does so in the first 5 s after its sessions have fallen silent. That made it 6.1 s.

## When only most clients are cut off

One client that still reached the primary kept the lead there, even if it was a monitor. The hard part is to weigh those that call the standby, since one misconfigured client can call as often as a thousand.

| Option | Verdict |
|---|---|
| Count the standby's callers, or their addresses | One client in a loop looks like a crowd, and a machine with 500 sessions like one client. Not built |
| The primary's rate has fallen, and the standby has proofs | A load also falls by itself, and clients that list the standby first prove themselves there all day. Not built |
| **Weigh each machine by the sessions that it had at work on the primary before it fell silent** | Chosen. A machine that never reached the primary weighs nothing, so the lead cannot bounce between two halves |

The primary names its silent machines only while the standby has callers, and the standby asks only those machines for passwords. A gateway's clients count for the gateway's machine.
The lead moves if the machines that have proved themselves had over twice the sessions that are left. It is twice, since those that are left may not reach the standby.
At first a machine's weight was its last count. But sessions that wait for a lock go on for seconds after a cut, and they alone would have been counted. So it is the highest count of about ten seconds.

With eight sessions cut off and one left, the tests of direct clients and of a gateway each take 6 to 8 s, with the start of their cluster.

## Early resends

`TCP_RTO_MIN_US` is set on both ends of every channel, to 5 ms, which the kernel rounds up to two ticks. It also shortens the delay of acknowledgements, without which the resends would be needless ones.
Clients' sockets keep the usual 200 ms, since their kernels delay acknowledgements for 40.

## The simulation's judge

During an outage the simulation allowed no client an error from a deposed primary. In one seed of 120 the primary's only memory node fell silent again and again, and it rightly handed over.
So a second of errors is now excused if the primary has really lost most of its pool, and only if the lead has then moved for that reason.
The independent check found two gaps in that. It excused errors from before the handover, which W1 forbids, and a handover to a standby whose pool was dead too. Both now fail the seed.
It also made every run lose the primary's pool. 14 of 80 seeds then had their errors excused, and 6 raised a false alarm: a session that was idle at the handover read its `57P01` after the second was over. That is left as it is.

## What remains

- A primary stays if it has lost under two thirds of its sessions, or if those share an address with some that it still hears. A statement that runs on after the cut keeps its machine heard until it ends.
- With one pool for both nodes, the standby has no figures of its own for it.
- Only packets that the database node sends are counted as lost, so loss in the other direction alone goes unnoticed.
