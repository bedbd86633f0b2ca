# Why PostgreSQL's protocol, and how replies wait for the log

## The problem

The main job arrives from a network client, so the engine needs some protocol. Whatever it is, R5 and R6 apply
to every byte of it, and its cost counts against about 25 us of CPU for a whole payment.

## Which protocol

This was settled before there was code, by reasoning and two probes, and nothing found since argues against it.

| Option | For | Against |
|---|---|---|
| Our own, of keys and values | Smallest and fastest | A driver to write for each language. A benchmark of our own, which nobody has reason to trust |
| MySQL's | Many drivers | No pipelining in the stock client: five round trips for a payment |
| A real PostgreSQL in front | All of SQL | Measured: it peaks near 30,000 payments a second with everything in RAM |
| **PostgreSQL's protocol over our own executor** | Every driver. Stock `pgbench` measures us and PostgreSQL on the same scripts. A payment is one round trip | Clients expect `pg_catalog` ([catalog-queries.md](catalog-queries.md)), settings and exact SQLSTATEs |

`pgbench` against a server that does nothing reached 680,000 a second, so the protocol is not the ceiling.

## Where to wait for durability

Only reasoned about, since the first two lose by construction.

1. *In each statement.* Simple, but a payment that locks a hot merchant would wait for its predecessor's commit
   while holding that lock, which undoes early lock release.
2. *In COMMIT only.* Wrong: a duplicate-key error or a `FOR UPDATE` row can reveal a commit that is not durable.
3. **Before each write to the socket.** `Responder::flush` is the only way from a session to the socket, and it
   confirms first. No statement has to remember the rule, and a pipeline waits once.

The price of 3 is that a failed confirmation comes after the replies were written, so they have to be taken back.
The first plan was to close the connection every time. But "refused, try again" (P4) is routine, and should not
cost every client a new login. So a refusal that involves no commit replaces
the buffer with one ERROR. That has a trap: the dropped buffer may have announced a prepared statement, and the
client, never having heard of it, would prepare it again and get 42P05. Those statements are closed too.

The opposite trap is in saying goodbye. If a node stands down with "COMMIT" still in the buffer, and sends only
FATAL 57P01, the client reads that as the answer to its commit. So a farewell first tries to confirm the buffer, and
becomes 08007 if it cannot.

## A standby: refuse, or pretend to be read-only?

libpq with `target_session_attrs=read-write` skips a host that reports `in_hot_standby`, but without that option it
stays there, and our standbys cannot read. Not listening at all works for every driver, but tells a person nothing and
lets an outgoing connection take the port. 57P03 makes libpq move on with or without the option, but only if it comes
before authentication. So the check that this node still leads comes first too: the lookup of the user is a confirmed read.

## The cost of SCRAM

The client computes the iterations at each login, and `pgbench` opens its connections one after another on each thread.
Client CPU for one libpq 15 login, measured over 100 logins: 0.22 ms without a password, 0.39 ms with 1 iteration,
5.6 ms with 4,096. The password that `up` makes is random, so one iteration would be as safe for it. That guess failed
on JDBC 42.5, which throws "iteration must be >= 4096". So we kept 4,096, reckoning on 0.36 s for 512 clients
on 8 threads. That was wrong too: on the benchmark machine they took about 3 s, which is time that every client of a new
primary would also lose after a failover.

Now the administrator's password has two verifiers if it is 32 or more hexadecimal digits, as `up` makes it. libpq, which
leaves the name in its first message empty, gets one iteration; every other client, and every other password, gets 4,096.

## Memory for 5,000 connections

A connection begins with a 2 KiB input buffer, which doubles only when a read has filled it. Reserving the announced
length would be simpler, but then three clients that announce 64 MiB and send nothing would take the whole budget for
large messages. Both buffers shrink again at the end of a round trip.
Measured: 28 KiB of resident memory for each of 2,000 connections that had prepared and run three statements.

## What it costs

By `perf` on the primary (3 workers, all data cached, a busy machine). Under the main job, functions of `pgwire` take 6.6% of
the samples and the kernel 36%. While loading, cutting COPY data into fields takes 4% and reading the values 3%.

## Bugs that the first real clients found

- Every login failed. `Result<std::optional<T>>` made from `std::nullopt` came out as a failure with no error, because the
  `nullopt` went to the outer optional.
- asyncpg prepares a statement again after "cached plan must not change result type" only if the error names the function of
  PostgreSQL's source that raises it. Errors now carry that field.

With the confirmation taken out on purpose, 8 of the 9 tests in `confirmation_test.cc` fail. The ninth checks the login, which has its own.
