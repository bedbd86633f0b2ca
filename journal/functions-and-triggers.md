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
