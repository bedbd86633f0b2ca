# How soon does a vanished client lose its locks?

## The problem

A dead primary costs half a second, but a dead *client* stopped all payments for 25 s. The kernel probed a silent peer after 10 s, five times, 3 s apart. The busiest merchant gets 2% of the payments,
so the queue for its row soon holds every connection. Applications run in the same zones as the nodes, so a lost zone broke N1 whenever one of its clients was between an UPDATE and its COMMIT.

## Options

| Option | Verdict |
|---|---|
| Short keepalives on every socket | Only reasoned about. 10,000 idle connections would each cost a packet a second, and a brief outage would close all of them |
| `TCP_USER_TIMEOUT` | Rejected earlier: it also cuts off a live client that has stopped reading |
| A message of the protocol as the probe | Only reasoned about. It cannot be sent amid another message, and it piles up at a client that does not read |
| A timeout for idle blockers, on by default | It would end a person's open transaction in psql, which PostgreSQL does not. It is there as `idle_blocker_timeout`, off by default. It is the only help behind a proxy, or for a program that hangs |
| **Probe only those who are in somebody's way** | Chosen. A payment's path is unchanged, since the monitor already knows who blocks whom |

## How the kernel is made to ask

Linux has no call that sends a probe. It asks in one of three ways, and each needed its own means.

| The socket | What is done | Chances in 2.7 s |
|---|---|---|
| Has nothing outstanding | Setting `TCP_KEEPIDLE` to 1 sends a keepalive at once, if the peer has been quiet for a second. That is repeated every 50 ms | 34 probes, but Linux answers only two a second |
| Has unacknowledged bytes | `TCP_THIN_LINEAR_TIMEOUTS` keeps the first resends from backing off | About eight, or four with much in flight |
| Faces a closed window | `TCP_RTO_MAX_MS` (Linux 6.15) keeps window probes a second apart. It is set as soon as the window is seen closed, because nothing shortens a pause that has begun | Two |

A row's waiter names only the holder as its blocker. Probing blockers alone would thus cost 3 s for each silent client in the queue. So waiters that share a blocker are probed and ended too.
While anybody waits, every transaction older than 250 ms is also probed, but not ended, so that the next lock that the waiter needs costs no second 3 s.

## Figures

One machine, busy with other work, Linux 7.3. A socket filter made the client deaf 0.1, 1.5 or 8 s after its statement, and another session then asked for its row.

| The holder | Longest of the three waits |
|---|---|
| Idle in a transaction | 2.67 s |
| The same, with 29 silent clients in the queue | 2.67 s |
| With a reply in flight | 2.65 s |
| Blocked in a write | 2.60 s |
| Idle, with a closed window | 2.65 s |

In the chaos suite's `holders-silent`, at scale 8192 and 2,000 transactions a second, the longest wait was 2.72 s. Its first run showed only 0.55 s, and no payment in the row's queue: it made under half as many payments,
so its load had probably not begun in time. The scenario now also demands that somebody has waited.

Then live holders each blocked a waiter for 30 s, while nftables dropped packets at random in both directions.

| Lost | Idle holders that lasted, of 20 | Holders that had stopped reading, of 20 |
|---|---|---|
| 1% | 20 | 20 |
| 5% | 20 | 14 |
| 20% | 19 | Not run |
| 40% | 6 | Not run |

The last column is the weak spot, and follows from its two chances. More patience there would break the 3 s. Never giving the kernel more bytes than the peer's window would let keepalives work in that state too,
also on older kernels, but it needs a look at the window before each write. That was not built.
