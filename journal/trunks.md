# The primary's end of a gateway's link

## The problem

In 0.4.0 every failover broke every connection, and between separate machines the primary spent itself on one packet for each request.
A gateway cures both only if a session can move: the successor must know how far the client has been answered, and what the session held at that point.
[The link's page](../docs/internals/gateway.md) has the design, [gateway.md](gateway.md) the other end, and [commits-in-doubt.md](commits-in-doubt.md) the row that a commit writes.

## What was chosen

**A stream is a socket.** The first plan was a second `Transport`. But the login reads from a socket, and the queue of logins, the lobby and the interruptible write all take one.
As a socket, a stream gets those unchanged. The connection only calls an observer between two messages, and before replies are dropped.

**Places are offsets in bytes.** The plan had numbers for requests. Then the gateway would have to count Syncs, of which a COPY swallows some, and one mistake gives every later query its predecessor's answer.
With offsets, a session can also go on in the middle of a request. That covers asyncpg's Parse without a Sync, and a pipeline with several commits before one Sync.

**The primary decides everything at a resumption,** from bytes that it wrote itself. So a gateway of an older release needs to know no new kind of state.

These options were reasoned about, and not built.

| Option | Why not |
|---|---|
| Fence each session by the number of its attempt | The primary would have to remember ended sessions. A new connection that waits for the old one's sessions needs no such memory |
| Give each gateway a range of backend ids | Somebody would have to hand out and record the ranges. Seven bits of the epoch need no record |
| Prepare all statements again at the resumption | A storm of resumptions would plan statements that nobody uses, and an error would have no request to belong to |
| A digest of the password in the ticket | A new password leaves sessions open, so it must not close them at the next failover. The time at which the role was made tells a new role of the same name |
| Sign the unnamed statement always | Drivers that do not prepare change it with each request |
| Have the gateway report the last timeline and position | It would have to understand lineages. The position travels in each `Mark` instead, for some six bytes |
| Turn every refusal for want of the log into a resumption | An outage of storage would close pinned sessions that it leaves open directly. Only `08007` and the loss of the lead do that |

## Measured

Two workers had cores of their own, among 12 for all nodes and clients, at scale 2048 and without the compiler's profile. The variants took 16 turns of 0.13 s in random order.
A ratio is of the workers' CPU time for a transaction, with twice its standard error.

| Client | Workers, us | Ratio |
|---|---|---|
| pgbench, 512 connections, direct | 47.2 | 1.00 |
| The same through a gateway | 36.2 | 0.77 ± 0.04 |
| `load_generator`, 32 connections with 16 in flight, direct | 23.3 | 0.50 ± 0.03 |
| The same through a gateway | 25.8 | 0.55 ± 0.03 |

In a profile through the gateway, taking frames in was 1.7% of the primary's time, the checkpoints and replies 1.5%, and making the outcome row 2.1%. So little is left to gain in the trunk itself.
What separates 0.77 from 0.50 is that each transaction wakes a cold session and waits for its pages alone.

A switchover under `load_generator` made nobody more than 0.3 s late with 1,000 clients, and 1.1 to 1.8 s with 9,000. A kill with 9,000 made nobody more than 1.9 s late. None gave an error. These ran on cores that other work shared.
A resumption takes about 120 us of CPU time, of which about half goes to mapping, touching and shrinking the stack of its task. A session without a task of its own would remove that.

## What failed

- **Trunks went to the worker with the fewest of all.** With four gateways of which one was busy, two workers were 70% busy and did 27,000 a second, against 54,000 with one gateway. The likely cause was that both of its trunks had the same worker.
  The choice now waits for `Hello` and counts that gateway's trunks first. The workers were then 96% busy, at a ratio of 0.69 ± 0.05, in a series in which the machine was slower and direct clients took 77 us.
- **Letting the trunk's tasks go first,** as [the links to memory nodes](links-go-first.md) do. Two series gave ratios from 0.88 to 1.19 with errors of 0.1 to 0.15, and disagreed on the order. The machine was too noisy to tell, so it is not done.
- **Letting the order to take over go before the ending sessions.** With 9,000 sessions that gap was 266 and 194 ms without, and 148 and 197 ms with it. It was left out.
