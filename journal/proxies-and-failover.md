# Why did proxies make a failover longer?

A client with all nodes in its connection string committed again half a second after the primary was killed. Behind the shipped HAProxy file that took 2.1 s, and with PgBouncer's defaults in front, 15.3 s.

Both proxies pause between their own retries. HAProxy tried the dead node again, a second apart, while the client waited. PgBouncer stops all logins for 15 s after one has failed, and no node takes logins during a failover.

| Setting | What it gains alone |
|---|---|
| HAProxy's `retries 0` | From 2.1 s to between 0.5 and 0.6 s |
| PgBouncer's `server_login_retry = 0` | From 15.3 s to 2.0 s |
| HAProxy's `downinter 50ms` | The new primary is seen up to 150 ms sooner. Not measured alone |

With all three, in three runs on a busy machine with HAProxy 2.6 and PgBouncer 1.18, the first commit after a kill came at 0.31 to 0.37 s directly, 0.36 to 0.37 s behind HAProxy, and 0.34 to 0.38 s behind both.

A shorter `inter` was rejected without a trial. It also limits a check's time to connect, and two failed checks close all sessions. For the same reason `timeout check` stays at 2 s, so the clients of a *frozen* primary are freed only after about 4 s.
