# How do functions and triggers run?

## The problem

Eight of 22 open-source ledgers have triggers, and four post a payment by calling a PL/pgSQL function. Neither pgledger's schema, nor Blnk's, nor Midaz's loaded.

## The parser

The plan was to use libpg_query's parser for PL/pgSQL. Version 15 runs PostgreSQL's grammar without a catalog, and that grammar needs one. Of five small bodies that we tried, it refused three valid ones:

| Body | Its answer |
|---|---|
| `DECLARE a account; BEGIN a.balance := 1; END` | "a.balance" is not a known variable |
| The same with `account%ROWTYPE` | The same |
| `RETURN NEXT;` in a function with an OUT parameter | A syntax error |

So `src/sql/procedural` reads blocks and control structures itself, on the lexer that we had. Every expression, statement and type name still goes through the library.

## The decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does SQL see a variable? | As a parameter. The array of variables is the array of parameters | Rewriting the text, which cannot tell a variable from a column |
| Whose are the plans? | All sessions share them, for one version of the schema | One set for each session, as in PostgreSQL. Thousands of copies would never be in the processor's cache |
| What does a `record` hold? | A row that carries its fields' names and types. A plan notes the shapes that it assumed | A registry of shapes, which clients could grow without bound |
| Are immutable calls folded? | No, since the planner has no session. A constant call within a function is remembered for each session | Remembering it in the shared plan, where one user's result would reach another |
| Where do triggers fire? | In `TableWriter`, which every write goes through | In each kind of statement, of which a new one could forget them |

## What had to be right

- **The outer statement's pending work is set aside during a call.** Otherwise an inner statement would check the outer one's foreign keys too early, and run their actions in the wrong frame.
- **A row that a function has changed under its own statement is an error** (`27000`). The statement would otherwise remove index entries that are no longer there.
- **A handler runs outside the C++ catch block.** It may wait for a lock, and a thread knows only one exception in flight.
- **A SQLSTATE that RAISE has chosen means nothing to the server.** A real `57014` is sent without waiting for the log, and a raised one could have carried data that is not durable.

## Measurements

Clients and all nodes shared 12 cores of a busy machine, with data in memory. Spillway had three keepers, and PostgreSQL 15 no replica. Each figure is one run of 6 s, in transactions a second.

The yardstick's payment, with 256 clients, in four pairs of runs. The first of each two pairs began cold.

| As a pipeline | As one function |
|---|---|
| 69,506 | 107,247 |
| 107,888 | 99,456 |
| 61,607 | 77,195 |
| 75,615 | 73,573 |

pgledger's transfers, with everything in the cache:

| Clients | Accounts | Spillway | PostgreSQL | Ratio |
|---|---|---|---|---|
| 20 | 10 | 7,577 | 1,779 | 4.3 |
| 20 | 50 | 17,310 | 8,102 | 2.1 |
| 20 | 10,000 | 19,048 | 10,042 | 1.9 |
| 96 | 10,000 | 19,440 | 6,436 | 3.0 |

sysbench-tpcc calls no functions, and sends 28 statements one by one. With 4 warehouses and 16 clients, for 10 s, it reached 2,496 against PostgreSQL's 2,973. Two thirds of the primary's samples were in the kernel, mostly to sleep and wake. With 4 workers instead of 8 it was 2,379 against 3,232, and with 64 clients 2,634 against 2,424. Loading it over eight connections, with INSERTs of 512 KiB, ran out of the memory budget; four fit.
