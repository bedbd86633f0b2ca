# Storms of logins, and overload among impatient clients

**In short.** Each worker finishes a few logins at a time and takes the newest caller first. An overloaded worker begins only 100 logins a second.
A transaction that gets no turn in 5 s is refused. A storm now ends. Under overload 70 to 76% of the best rate is served, which misses the goal of 80%.

## The problem

After a failover, 5,000 TLS clients with a timeout of 2 s never got in again. The server took them in the order of arrival, 512 at a time, so each was given up just before
its end. Overload led into the same state, since a client that times out closes its connection and calls again.

The rig had three zones on 12 cores of a shared, busy machine, two workers, scale 4096, and `load_generator` with 5,000 TLS clients. The primary had four of the cores.
Every figure is one run, and runs of one build differed by about a tenth. This machine's OpenSSL prefers P-384, at 1.4 ms for an exchange against 0.06 ms for X25519.

## A storm

The primary is killed under 9,000 transactions a second. Clients give up after 2 s.

| Build | Clients begin with | The load is carried again | Clients in after 10 s | All are in |
|---|---|---|---|---|
| Before | P-384 | Not in 18 s | 0 | Not in 18 s |
| Before, which shows what a cheap exchange gains alone | X25519 | Not in 18 s | 0 | Not in 18 s |
| `LoginQueue` alone | P-384 | In the second second, with p99 up to 1.4 s | 1,513 | Not in 18 s |
| `LoginQueue`, and the server asks for X25519 | P-384 | In the second second | 3,788 | After 12 s |

With six workers on the same 12 cores, all 5,000 were in after 6 s. Fourteen workers were not measured.

## Overload

The clients offer 17,000 a second, and four times that for 10 s. They time out after 150 ms, drop what is 1 s late, and begin with X25519.
Flat out, 512 of them did 37,000 to 41,000 a second, and 5,000 did 32,000.

| Build | Served meanwhile | Afterwards |
|---|---|---|
| Before | 22,800 | The rate is normal after 3 s, but only 836 clients are ever connected again |
| `LoginQueue` without its rule for overload | 24,000 | The rate is normal after 6 s |
| **With 100 logins a second on an overloaded worker** | 28,400 | The rate is normal after 3 s, and all are connected after 7 s |
| With 33 a second | 28,400 | The rate is normal after 3 s, and connections return more slowly |

That is 89% of what the same 5,000 clients get when they are patient, and 70% of the best rate in that session. The last row is 76% of its session's best.
The line passes 150 ms once, and then all clients time out together, since closing a session costs about as much as serving it. From then on the line is short, because few are let in.

## The rows in the table of limits

They ran once, on 12 cores of a busy machine instead of the standard rig: five workers, three threads of clients, and a peak of 30,000 that was assumed, not measured.
No answer was wrong, but three limits were missed. In `login-storm` all were in after 12 s, not 10, and one second had no login. In `overload` the rate was normal
5 s afterwards, but p99 was 19 ms, not 10. The cause was not looked for.

## Why 80% is out of reach for now

A later build was measured again, on 12 cores with three workers, TLS and scale 4096. Under twice the flat-out rate of 512 clients, two runs served 60,000 and 71,000 a second. That rate itself moved between 84,000 and 114,000.
Over 3,400 of the 5,000 clients stayed connected. So the timeouts and logins are no longer the cause: 5,000 patient clients did only 63,000. A transaction simply costs more when its connection is one of thousands.

| Patient clients, flat out, two runs | Thousands a second | The primary's us in its own code | Its us in the kernel | The load generator's us |
|---|---|---|---|---|
| 512 | 85; 84 | 27.6; 27.9 | 13.9; 14.9 | 15.4; 15.6 |
| 5,000 | 59; 46 | 36.9; 42.1 | 22.8; 22.5 | 22.1; 20.5 |

No function's share grew by more than about two points, and the generator's cost rose as much. We take that for cache misses: the primary's connections hold 165 MiB then, against 28.
The look at whether a queued client has hung up takes about 3%. In the second run, half of the best rate was 85% of what 5,000 clients can get, so the backlog took over 5 s to clear.

A connection that kept its turn for several transactions would stay warm. But the others would wait several times as long, and impatient ones would all time out. That was not built.

## What failed

- **Counting only the logins that are ready to run.** It needs no places, so silent callers hold nothing. But the first step of a login is cheap, and a client machine that is itself
  saturated let thousands begin. So there are also 32 places, each kept for 100 ms at most.
- **Passing callers that had hung up through the ordinary login.** They came first, took all of the background's time, and for seconds nobody got in. Now a short task only looks for a cancel request.
- **A short `queue_timeout` as the cure.** We expected 50 ms to keep all clients connected. But a refused payment takes an error and a ROLLBACK, about two payments' time, and its client comes back at once.
  With 2,100 clients the server ended up refusing 11,000 a second and serving 7,000 to 11,000, and stayed so after the burst. So below 5 s a worker refuses 1,000 a second at most.
  With that, 50 ms served 27,300 during the burst and the rate was normal after 6 s, which is no better than the default. The clients still lost their connections in its first second.
- **The generator's own handshakes** at first delayed its other clients past their timeout. They now run in the background, in all runs above.

## Not built

- **A standby that refuses before TLS.** As far as we know, libpq does not try the next host after an error or a refusal in answer to its request for TLS. So a standby shakes hands, through the same queue and with the cheap exchange.
- **The newest transaction first.** It would keep the line short for impatient clients, but 10,000 patient ones would get refusals where they now wait a third of a second.
- **A flag for the key exchange.** OpenSSL's configuration already says which groups are allowed, and the server only chooses among those.
