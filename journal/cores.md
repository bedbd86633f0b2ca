# Who runs on which core

**In short.** Left to the kernel, the primary's threads waited for a core while others were idle. So `spillway up` gives
each worker of the primary a core of its own, and such a worker spins briefly before it sleeps. That is worth about 5%
on an idle machine and a quarter on a busy one.

The shares have [since changed](winning-back-the-log-thread.md): the log's writer has a core too, and the memory nodes fewer.

## Problem

The rig did 200,000 transactions a second with ten cores idle, more workers made it slower, and once it sat at 70,000 to
85,000 for 40 s with no fault. We had looked at every queue of ours. We had not looked at the kernel's: the second field
of `/proc/PID/task/*/schedstat` counts the time that a thread was ready and did not run. With five cores compiling
beside the rig, the primary's 12 workers together waited 2 s in every second, and 20 workers 6 s. The kernel of these
virtual machines tends to put a woken thread on the core of its waker or on its last one, busy or not, and the more so
the fuller the machine.

## Options

Scale 1024, 512 clients, thousands a second flat out. Each column is one running cluster, whose settings were changed
between runs of 3 s. Such runs differ by 5% on an idle machine, and by more on a busy one.

| | Xeon, five other cores busy | EPYC, idle: median of six |
|---|---|---|
| Left to the kernel | 204, 220 | 186 |
| The workers on 12 cores of their own, but free among them | lower than the next row, 161 against 208 in a busier run | 178 |
| Each worker on its own core, the other nodes elsewhere | 235, 235 | 194 |
| The same, and the memory nodes each on one of 5 or 8 cores (kept) | 268 | 197 |
| The same, and each keeper on one core | 266 | 208 |
| Each worker on its own core, spinning for 300 to 1,000 us before it sleeps | 243, 259 | 213 |
| Each worker on its own core, and pgbench kept off them | 275, 300 | 198 |

On an idle machine the choice is worth about 5%, hardly more than the noise. On a busy one it is worth a quarter, and
the spells at 70,000 to 85,000 went away. So `up` shares out the cores, and a node takes `--cores`. The last row would
need control over the clients, which Spillway does not have.

## Spinning

A worker with a core to itself can spin instead of sleeping, which saves an interrupt, and the time that a halted core
takes to wake. Whether that pays depends on the rest. On the busy Xeon, in four rounds on one cluster:

| The keeper syncs with | Sleeping | Spinning for up to 300 us |
|---|---|---|
| a write and `fdatasync` | 237, 229, 238, 243 | 220, 224, 226, 227 |
| one synced write ([log-on-disk.md](log-on-disk.md)) | 232, 239, 252, 257 | **261, 249, 268, 280** |

The bold cell is what was kept (`8415722`). We do not know why spinning loses in the first row; on the idle EPYC it
gained there too. A worker spins only while its last wait was that short, so an idle node or a standby burns nothing.
Under load the primary's CPU time now includes the spinning.

Spinning brought a bug. A spin could use up the wake-up that told a worker to stop, without looking at that order, and
the worker then slept. So on 16 cores or more, a primary that was being stopped often hung until its alarm killed it,
15 s later. It showed when the README's commands were tried afresh, and was fixed in `2101085`.

## The price

A worker cannot leave its core. When other programs were tied to five of the workers' cores, the rate fell from 220,000
to 50,000. So `up` leaves all to the kernel when it is told the number of workers, as tests that run several clusters at
once do, and on fewer than 16 cores ([now 12](single-payments.md#what-was-changed)). A node that is started by itself keeps to no core unless it is told to.

## Wrong guesses

- That more workers were slower because each sleeps more often. That is a part of it, but most was waiting for a core.
- That the gain on the busy machine, at first 45%, would carry over to an idle one.

## Later: more workers did not help

On an idle 32-core EPYC the primary took 11.3 cores while a third of the machine was idle, so we gave it 16 workers without
measuring. That was a wrong guess, and it has 12 again. These are thousands a second on the standard rig at `6f04c483`, in runs of 5 s
with 12 threads of pgbench. Each column is one load. Between plans only the database nodes were restarted, in rotating order.

| Workers | Clients | | First | Second | Third |
|---|---|---|---|---|---|
| 12 | 1,024 | | 216 | 216 | 230 |
| 12 | 1,024 | The standby moved off the primary's cores | 247 | 231 | 239 |
| 16 | 512 | 8 threads of pgbench | 195 | 150 | 191 |
| 16 | 1,024 | | 230 | 221 | 236 |
| 16 | 1,024 | The standby moved | 218 | 218 | 226 |
| 16 | 1,024 | No spinning | 213 | 203 | 219 |
| 16 | 2,048 | | 192 | 181 | 191 |
| 20 | 1,024 | | 200 | 176 | 196 |
| 20 | 1,024 | The standby moved | 211 | 191 | 207 |

The rows for 16 with spinning always came first, on the least data. `b691af1` did 186 to 190 with 512 clients and 8 threads, 173 to 197 with 12 threads, and
154 to 178 with 1,024 clients.

A second machine gave 203 with 12 workers and 1,024 clients, 201 with 2,048, and 214 with the load generator. In a third run there
its processors waited 64 s for the host's, and seven settings gave 113 to 152.

**What holds it down** is waiting, not CPU time. Without spinning, 16 workers used 11 cores. With 12, a payment waited 2.2 ms for its pages, though a
round trip to a memory node took 0.8 ms. It waited 1.5 ms for its commit, of which the log's batch took 1.0. One worker spent half its
time waiting for its core. We take its rival for the standby, which `up` puts on the same cores and whose replay needs half of one. A worker
serves links for all the others, so they all wait with it. A standby should keep off those cores until it takes over, which is not built.
Moving it by hand gained 4 to 14% with 12 workers, so it is not the only cause. We have not found why 2,048 clients do no better than 1,024.
[A later entry](what-bounded-the-rig.md) has the causes, and the present shares.
