# Machines that are slow, and not dead

**In short.** A primary that crawls hands over after a trial that a standby also stands. A memory node that flaps is left out by a
decaying penalty. Host names are remembered, and refreshed aside.

## A primary that crawls

One that ran a tenth of the time did 14% of the load, kept its lease, and was called Healthy. The hard part is to tell it from one that is only overloaded.

| Option | Verdict |
|---|---|
| Latency or throughput, against the past | Load changes both. Not built |
| Gaps in the heartbeat, as the keepers see them | They miss a neighbour that starves busy workers while a sleeping thread still wakes in time. Not built |
| Late timers on the primary, punctual ones on the standby | An idle standby is always punctual, also under the same CPU quota, so the lead would bounce. Not built |
| **The same trial on both:** keep every worker awake for a second, and divide its CPU time by the time that passed | Chosen. Load does not lower that share, and a quota lowers it on both |

Late timers on workers that have hardly run are only the suspicion that starts a trial. With SIGSTOP for nine tenths of each 20, 100 and 400 ms,
`test/operations/test_slow_machines.py` took 8.1, 8.1 and 10.2 s from the cluster's start to its being healthy again, on a busy machine. Quotas and real neighbours were not tried.

The standby first had to get half of the processor. On a machine with four or five runnable threads for each core it gets about that, so only 2 of 6 tries ended within 15 s.
Now it need only not crawl itself, and still do three times as well as the primary. Then 9 of 9 took 6 to 7 s, with 41 to 83% for the standby, though the machine was a little less busy.

With TLS and about 170 busy clients it took 15, 15, 17, 17 and 20 s. Each connection then cost the primary a second, and it opened them one after another.
Now it calls the standbys during its own trial, holds the second trial without a new suspicion, does not ask etcd where the successor is, and probes it while it opens
the last channel. Together these gave 10.0 to 13.8 s in six tries under that load; they were not timed apart. With two standbys and 200 clients of pgbench, four pairs
took 12.9 to 16.9 s before and 10.4 to 11.8 s after. The steps still run on the slow node, so more standbys or a slower node can take longer.

That was not enough. With more kinds of clients, on a busier machine, two later tries took 17 and 20 s, the second beside a frozen keeper. Deciding took 9 and 13 s, and stepping down 7 and 6.
A bound needs the steps out of the clients' way.

| Option | Verdict |
|---|---|
| The standby decides, from what briefings say | A briefing queues behind the clients too. Not built |
| A priority for such tasks in the scheduler | Every helper task of a channel or of etcd would have to inherit it. Not built |
| **Decide on the reserved worker, and let the successor fence the primary** | Chosen. It reads the workers' CPU clocks from outside, so it waits for none of them, and stepping down is off the path |

The price is that the successor waits out the lease of 0.4 s. The first standby that is good enough wins, and is asked first in the second round, so further standbys cost nothing, and a frozen one 2 s once.
With TLS, 500 busy clients, 5% of the time, and a standby and a keeper frozen, the replacement took 26.6 s before and 9.3 s after. The two ran side by side on a busy machine.

A trial itself did harm in two cases. A standby held one after every freeze, just when it had log to catch up on. And its spinning counted as short work, which left a load
a quarter of a machine that was starved already. A freeze is now no suspicion, and the spinning task queues behind long work and short work in turn.

It does not notice a processor that is merely slower. A lossy network and one starved worker among many [came later](lead-follows-service.md). A simulated machine has no processor, so the simulation dictates the outcome of its trials.

### Handovers on a machine that is merely busy

Primaries sometimes handed over in test runs on an overloaded machine, to a standby beside them. We logged each trial of four clusters that shared four cores with neighbours that came and went.

| The two nodes' trials | Pairs | Pairs that differed three times or more | The largest ratio |
|---|---|---|---|
| One second apart, as the rule held them | 46 | 5 | 3.7 |
| Within 0.3 s of each other, by chance | 15 | 0 | 1.7 |

So the rule compared seconds, and not nodes. It also compared the primary's slowest worker with the standby's mean, and in one trial the workers of a node got from 4% to 29%.

| Option | Verdict |
|---|---|
| More rounds, or a larger ratio | A real crawl would take longer than N2 allows, or be missed. Not built |
| Never hand over within one machine | Two containers there can have different quotas, and two virtual machines can share a host. Not built |
| **The primary stands trial again while the standby does, and like is compared with like** | Chosen. It takes no more time, and a node that really crawls takes little from the other's trial |

In the simulation, two nodes that share every slow second changed the lead before, and no longer do. With real processes the old rule never got as far as a handover in those experiments, of seven minutes in all, so the gain was not shown there.
The tests of real crawls pass as before.

## A memory node that flaps

A node that was stopped for 50 ms in every 100 took a third of storage: evictions moved its pages away, and the refill moved them back. Each return now earns a penalty
that halves in 15 s, and the node stays late while that is far above the median. In `Refill.ANodeThatFlapsIsLeftOutUntilItIsSteady` nothing is then read from storage.

Our first guess was that flapping meant disconnections, and would have missed this case. The second was that an idle node which stutters flaps too. It does not: its
smoothed round trip keeps it late for good. It was already left out, but `status` said Healthy, and now names both kinds.

## Host names

Each connection looked its name up within its own deadline of 0.7 s, so lookups of 1 s prevented every failover. Longer deadlines would have slowed all failovers.
`getaddrinfo` gives no time to live, so an answer is refreshed after a second, by the next use, and kept if that fails. A stale address is safe, since the handshake
and the node's id decide who answered. With lookups of 5 s, `test/operations/test_name_lookups.py` demands a commit within 4 s of the kill.

## How host names are resolved

A node waits for the name server only the first time that it uses a name. Afterwards it goes by the last answer, which it
refreshes aside once that is a second old. It tries every address of a name, those that have failed last. `status` names a node
whose lookups fail or take over half a second.
