# What stock clients needed

## The problem

No ORM or migration tool worked, and neither did `pg_dump`. The catalog had "the columns that clients are known to read", so each new client
found the next one missing. The first error also hid all later ones.

## How the gaps were found

Each client ran against PostgreSQL with `log_statement = all`, and every query in that log was then sent to Spillway. That lists all gaps at once.
Once every catalog relation had all its columns, the queries of `pg_dump`, `pg_dumpall -g` and 56 psql commands, each in versions 15 and 18,
and those of five ORMs, left eight gaps. None was a column. Among them were a subscript of a `name`, `SET TIME ZONE INTERVAL`, and `cstring` inside a `regprocedure`.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do advisory locks live? | In the engine's lock manager, in a table of their own | Beside the sessions: a deadlock through a row would never be found. As row locks on a name: those end with the transaction and have no shared mode |
| What does the next holder see? | Its snapshots go to the end of the log | The durable position. Locks are released before a commit is durable, so it would miss what the last holder wrote |
| When are the rules of case chosen? | When an expression is bound, from its database | When it runs, from the session. Index builds and constant folding have no session |
| Who knows Unicode's letters? | The C library's locale C.UTF-8, which is what PostgreSQL asks | RE2's own classes. They were tried first, and differed from PostgreSQL's in the test of classes |
| How does DateStyle reach a codec? | With the session's time zone, which every codec is given | A further argument for every type's functions |
| When is `'3/4/2026'` read? | When the statement runs, if the three orders disagree about it | When it is planned. Sessions with different styles share plans |
| Where is a client's encoding converted? | At the protocol's edge, and in COPY. Such a connection leaves the fast path for pipelines | In the codecs, which would cost every connection |
| How does an aggregate follow a moving frame? | Two stacks of partial states, joined by the merge that spilling already needs | Inverse functions, which `min` and `max` lack. Computing each frame anew is quadratic |
| How is FULL JOIN planned? | One operator, with each side as a subquery | A left join and an anti-join in a UNION. That reads both sides twice, and doubles with each further full join |
| Who computes `power` of a numeric? | MPFR, with twelve digits to spare before the rounding | Series of our own |

## The clients' own test suites

Our own programs for each client ask only what we thought of. A client's own tests were written without sight of Spillway, so they were run against
it and against PostgreSQL 15, and the lists of failures compared. None of their files is kept here.

| Suite | PostgreSQL passed | Spillway passed at first sight | What differed |
|---|---|---|---|
| GORM 1.31 on pgx 5.14, without the tests of other databases | 389 of 390 | The same 389 | Nothing |
| pgx 5.14: queries, transactions, batches, COPY and all its codecs | 478 | 422 | Nearly all were types that we refuse by name: ranges, geometry, bits, xml and tsvector |
| Django 5.2: 41 suites on queries, schemas, migrations and locks | All 41 | 30 suites whole | No query gave other rows. Three suites could not make their tables. Most refusals were for collations, DEFERRABLE unique constraints, `date_trunc` of a time, and options of EXPLAIN. Six tests could not read an index's operator class back from the catalog |

Hibernate 6 or later could not be had as a package. So 59 statements were written after the SQL in the source of its PostgreSQL dialect, and compared
in the same way. Those of its default mappings, locks, schema updates and bulk changes agreed. It needs what we lack for `@Lob` (large objects), `OffsetTime`,
named enums (CREATE CAST), jsonpath and row security.

Both searches showed gaps that no client's start-up does. A whole row from the nullable side of an outer join was refused, which is how `json_agg(entry)` nests
children. `tstzrange` gave 42883, which blames the user. And asking for every function in PostgreSQL's `pg_proc` listed everyday ones that were missing, such as `date_bin`,
`width_bucket`, OVERLAPS, `make_timestamp` and `inet_client_addr`. Reading the code for collations then showed a wrong answer: `upper(x COLLATE "C")` still went by Unicode.
