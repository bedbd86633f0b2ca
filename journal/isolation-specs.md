# PostgreSQL's isolation specs, run to their ends

An earlier comparison stopped each schedule at its first difference. So it never checked the commits that PostgreSQL refuses at a statement, and Spillway at COMMIT.
A throwaway script therefore ran up to 30 schedules of each spec to their ends, here and on PostgreSQL 15, and compared every answer and the final tables.
Where those differed, it ran the sessions that had no error here one after another on PostgreSQL, and looked for an order with our answers and tables.

| Outcome | Schedules |
|---|---|
| The same as PostgreSQL's | 514 |
| Another, which a serial order explains | 170 |
| A step was refused with `0A000` or class 42 | 26 |
| The same tables, but another answer | 6 |
| Other tables, which no serial order explains | 0 |

Four of the six read `reltuples` after a VACUUM. In the other two a reader still sees a partition while DETACH CONCURRENTLY waits.
Thirty specs broke off, nearly all in a setup that needs what we lack. Those that sleep, signal sessions, change roles or the server, or prepare transactions were left out.
