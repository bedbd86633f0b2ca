# What logging in costs

**In short.** SCRAM's 4,096 iterations made 512 clients take about 3 s to log in, which they would all lose after each
failover. A password that is a random key now needs only one iteration, from libpq.

## Problem

Passwords are checked by SCRAM-SHA-256. It hashes the password many times over, to make guessing slow, and the server
says how many. The client computes those iterations at each login, and `pgbench` opens its connections one after another
on each thread. It showed as a backlog at the start of every run of the yardstick.

| Client CPU for one libpq 15 login, measured over 100 logins | |
|---|---|
| Without a password | 0.22 ms |
| With 1 iteration | 0.39 ms |
| With 4,096, PostgreSQL's number | 5.6 ms |

## Options, in the order in which they were tried

1. **One iteration for all.** The password that `spillway up` makes is random, so it cannot be guessed at any speed.
   This failed on JDBC 42.5, which throws "iteration must be >= 4096".
2. **4,096 for all.** We reckoned on 0.36 s for 512 clients on 8 threads. That guess was wrong: on the benchmark machine
   they took about 3 s.
3. **Both** (`c446c3c`), which was kept. The administrator's password has two verifiers if it is 32 or more hexadecimal
   digits, as `up` makes it. libpq, which can be recognised because it leaves the name in its first message empty, gets
   one iteration. Every other client, and every other password, gets 4,096.
