# What stopped job queues and event stores?

**Ten small pieces of SQL. Loading the applications' schemas had shown six of them, and only their own tests showed the other four.**

## What was added

| Piece | Needed by | How it is built |
|---|---|---|
| `bit` and `bit varying` | River, pg-boss, Message DB | A value is its text, one character for each bit. So it sorts, and lies in a key, as text does. A packed form would be eight times smaller, but these columns have 8 or 64 bits |
| `@@` with a jsonpath | Formance | Only one test of equality in lax mode. Everything else gets `0A000`. The whole language is large, and none of the applications uses more |
| An aggregate of the outer query | django-hordak | Its arguments are bound as usual, and then mapped one level outward. An aggregate two levels out, or in LATERAL, is refused |
| FOR UPDATE beside an entry of WITH | pgmq | The entry is left out, as if OF had named the tables |
| A type's name as a function in a definition | Hyperswitch | It is stored as a cast, so it follows a rename |
| A PL/pgSQL function in an index | Message DB | Only a body that returns one expression, which the index takes in as it does one in SQL. An index is computed without a session, so it cannot run the interpreter |
| `\y` in a regular expression; three settings of autovacuum | pg-boss | RE2's edge of a word knows only ASCII, so other texts are refused |
| The operator `@`; GRANT on a built-in function | Message DB | The grant changes nothing, since everybody may call those |

`encode(..., 'escape')` and `pg_trigger_depth()` came [earlier](what-connectors-need.md). Each piece is compared with PostgreSQL 15 in `test/differential/`, the first three with generated statements.

## The applications' own tests

| Application | Ran | Result |
|---|---|---|
| Message DB | Its installation and its 50 scripts | It installs. The scripts print their results and assert little. Only two printed an error that they do not expect, for lack of `@` |
| pgmq | Five of its regression files, with its SQL loaded as a script | Four agree, but for their `CREATE EXTENSION`. The fifth needs pg_partman |
| pg-boss 12.44 | The files for sending, fetching, completing and working, and that for queues | 69 of 69, and 63 of 65. One sets `standard_conforming_strings` to off, and one could not get a lock with NOWAIT |
| River | Its migrations | They pass. Its tests need Go modules, which we could not get |
| Formance 2.4 | The migrations of a bucket | All but three pass. Those need an aggregate of its system's migrations, which we did not run. Its tests need Go modules too |
| django-hordak | Nothing | We could not get django-money |

pg-boss's whole suite did not finish then, since many tests got `53200`. The cause was [outdated plans](bugs/plans-kept-their-schemas.md).

## How many of the 18 pass?

**Eleven were shown to, as far as the table says.** Fineract passed in 0.4.0, and django-hordak's SQL does, so 13 is likely but not shown. The other five need something large.
Each ran on Spillway and on PostgreSQL 15, and only differences count. Go modules and PyPI were out of reach, so for applications in Go or Python the statements were sent by psql.

| Application | Ran | Result | Passes |
|---|---|---|---|
| pgledger | Its schema and five examples | The same, but for an optional query with ltree, and the order of unordered rows. Both lack the `uuidv4()` of one example | Yes |
| double_entry | Its specs | 166 of 167 on both | Yes |
| Cala | Its schema; its stored queries prepared | The same. On both, 40 queries lack the tables of another library | Yes |
| Blnk | 51 migrations | No error | Yes |
| Midaz | The 72 migrations of its ledger | No error | Yes |
| Hyperswitch | 575 migrations | No error | Yes |
| Formance 2.4 | 56 migrations and a ledger's triggers; a posting and searches, written after its code | The same, with the hashes of its log. Three statements of the migrations fail on both | Yes |
| Message DB | Its installation and 50 scripts | All end well, with 28 errors on both | Yes |
| River | Its migrations; its 56 queries prepared; jobs inserted, fetched and completed by them | The same | Yes |
| pgmq | Its eight regression files | Six agree, but for the context of errors. One makes a temporary view, and one makes operators | Yes |
| pg-boss | Its whole suite | 2,214 of 2,290, against 2,288. See below | It posts and reads |
| django-hordak | Its triggers, views and functions on tables written by hand; a posting, a refused one and the balances | The same. Its own tests need django-money | Not shown |
| Fineract | Nothing | Its changesets need its own build of Liquibase | Not shown |
| Graphile Worker | 20 migrations | Row security, and ALTER TYPE of an attribute | No |
| Kill Bill | Its schema | An event trigger | No |
| Lago | Its schema | unaccent and EXCLUDE | No |
| Temporal | Its schemas | `tsvector`, in the one table for searches | No |
| LedgerSMB | Its schema | `tsvector` stops it, and it needs EXCLUDE and inheritance too | No |

pg-boss showed two more faults. It found `transaction_timeout`, which we accept only as 0 for the sake of dumps, and then failed to set it in every transactional job. `current_setting(..., true)` now hides it, as PostgreSQL 15 would.
And a wait for an advisory lock was shown as one for a relation. That was mended after the run above, in which it failed six tests.

Most of its other failures look into PostgreSQL's insides: vacuum's statistics, bloat, plans, and writes to `pg_index`. Three matter to a user. With `useListenNotify`, its heartbeat calls `pg_listening_channels()`, which we lack.
A queue's partition cannot be dropped while another is in use. And deleting a queue seems to wait for an open transaction that has sent to it, where PostgreSQL fails that transaction at its commit.
