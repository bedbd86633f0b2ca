# What did the schemas of other ledgers lack?

We sent the schemas and migrations of twenty open-source ledgers, billing systems and benchmarks to both servers, statement by statement, and counted for each
missing feature the applications that it stopped. The order was not the one we had guessed. None used row security or an INSTEAD OF trigger, so we built neither.
Seven call `pg_notify`, mostly in a trigger, where the schema loads and the first write fails.

| Statements that PostgreSQL took and we did not | Before | After | Of |
|---|---|---|---|
| Formance | 78 | 0 | 240 |
| Midaz's tracer | 6 | 0 | 136 |
| Cala | 6 | 0 | 52 |
| NBXplorer | 16 | 0 | 174 |
| Hyperswitch | 9 | 1 | 1,103 |
| monetr | 12 | 2 | 654 |
| Lago | 19 | 2 | 3,868 |
| OpenMeter | 20 | 5 | 1,720 |
| StuStaPay | 43 | 11 | 598 |
| Meteroid | 97 | 33 | 2,519 |
| LedgerSMB | 488 | 461 | 3,404 |

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is a notification published? | With its commit's place in the log. A listener takes it once that is durable | When the sender's commit is confirmed: locks are released before that, so those of one row could overtake each other |
| How does a listener learn of it? | It looks every 10 ms while idle, and after each transaction | A wake-up from the sender, which would put work for each listener into a commit |
| And one that never reads? | The queue is bounded, and a listener that has missed any loses its connection | Failing the senders, as PostgreSQL does in the end. A stuck worker would stop payments |
| A user's function in an index? | Inlined, if it is one immutable expression | Calling it: indexes are built and repaired on tasks that have no session |
| RENAME VALUE? | It rewrites the tables, since a stored value has its label | Storing only a number: every codec would need the catalog |
| A materialized view? | A table that holds a view's definition. REFRESH is a DELETE and an INSERT | A kind of object of its own, which indexes, backups and repair would each have to learn |
| Rules? | Only DO INSTEAD NOTHING on UPDATE and DELETE, which is how ledgers make a table append-only | A rewriter |

Still missing, by the applications that they stop: EXCLUDE, NaN as a numeric, and then one each for inheritance, event triggers, deferrable
unique keys, jsonpath, xid8, and a user's function for the existing rows in ALTER TABLE.
