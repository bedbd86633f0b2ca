# Why PostgreSQL's protocol

**In short.** Clients speak PostgreSQL's protocol to an executor of our own. That brings every language's drivers, and
lets stock `pgbench` measure Spillway and PostgreSQL on the same scripts. [early-lock-release.md](early-lock-release.md)
says when a reply may leave, and [login-cost.md](login-cost.md) what logging in costs.

## The problem

The main job arrives from a network client, so the engine needs some protocol. Whatever it is, no byte of it may show a
client something that is not durable (R5) or that comes from a deposed primary (R6). And its cost counts against a
budget of about 25 us of CPU for a whole payment.

## Which protocol

This was settled before there was code, by reasoning and two probes, and nothing found since argues against it.

| Option | For | Against |
|---|---|---|
| Our own, of keys and values | Smallest and fastest | A driver to write for each language. A benchmark of our own, which nobody has reason to trust |
| MySQL's | Many drivers | No pipelining in the stock client: five round trips for a payment |
| A real PostgreSQL in front | All of SQL | Measured: it peaks near 30,000 payments a second with everything in RAM |
| **PostgreSQL's protocol over our own executor** | Every driver. Stock `pgbench` measures us and PostgreSQL on the same scripts. A payment is one round trip | Clients expect `pg_catalog` ([catalog-queries.md](catalog-queries.md)), settings and exact SQLSTATEs |

`pgbench` against a server that does nothing reached 680,000 a second, so the protocol is not the ceiling.

## A standby: refuse, or pretend to be read-only?

libpq with `target_session_attrs=read-write` skips a host that reports `in_hot_standby`, but without that option it
stays there, and our standbys cannot read. Not listening at all works for every driver, but tells a person nothing and
lets an outgoing connection take the port. The error 57P03, "cannot connect now", makes libpq move on with or without
the option, but only if it comes before authentication. So that is what a standby answers. A primary checks at the same
point that it still leads: it looks the user up with a read that needs its lease.

## Memory for 5,000 connections

A connection begins with a 2 KiB input buffer, which doubles only when a read has filled it. Reserving the announced
length would be simpler, but then three clients that announce 64 MiB and send nothing would take the whole budget for
large messages. Both buffers shrink again at the end of a round trip. Measured: 28 KiB of resident memory for each of
2,000 connections that had prepared and run three statements.

## What it costs

By `perf` on the primary (3 workers, all data cached, a busy machine). Under the main job, functions of `pgwire` take
6.6% of the samples and the kernel 36%. While loading, cutting COPY data into fields takes 4% and reading the values 3%.

## Bugs that the first real clients found

- Every login failed. `Result<std::optional<T>>` made from `std::nullopt` came out as a failure with no error, because
  the `nullopt` went to the outer optional.
- asyncpg prepares a statement again after "cached plan must not change result type" only if the error names the
  function of PostgreSQL's source that raises it. Errors now carry that field.
