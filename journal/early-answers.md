# Why did sysbench-tpcc queue behind its warehouses?

It sends every statement as text, so we suspected parsing and planning. That was wrong. Plans are already cached by normalised text, and the lexer and the
normaliser had under 2% of the primary's samples. With 64 clients and eight warehouses, 160 of 190 s of statements' time was the wait for the lock of
`UPDATE warehouse`.

A payment holds that lock over six more round trips. Locks are released before a commit is durable, and
[a reply waits for what it has seen](what-a-reply-depends-on.md), which was judged by the leaf. The next payment reads leaves that the last one has just
written, so it waited for the log about three times while it held the lock. PostgreSQL waits once.

## Options

| | |
|---|---|
| Let replies inside a transaction show what is not durable | Fastest, but a client could act on a balance that a failover takes back |
| Keep a position in each row | Changes the format, and does not help: the row is the hot one, and only its columns differ |
| **Compare with the durable version of the row** | Costs a second lookup, and only where the reply would otherwise wait |

## The rule

A read by key in an explicit transaction is excused if the columns that it uses are the same in the durable version. The answer is then the one that the
statement would have given at the durable position. All excuses of a statement must stem from one position, and if anything else in it has to wait, they are
void (G6 in `src/txn/engine/gate.h`). A foreign key's check uses no column, only the row's existence.

An UPDATE was already [answered early](hot-rows-over-round-trips.md), but the next statement paid for it. Now only a read that might meet that row does,
and not even that if it uses columns that the UPDATE would have left the same had it started from the durable version (G3). COMMIT waits for everything.

## What it gained

Eight warehouses, with the client and all nodes on twelve cores of a busy machine. Each figure is one run of 6 s, in transactions a second.

| READ COMMITTED | 16 clients | 64 clients |
|---|---|---|
| Before, twice | 2,738 and 3,081 | 3,459 and 3,604 |
| After, twice | 3,243 and 2,822 | 4,060 and 3,758 |
| PostgreSQL, beside the latter | 2,921 and 3,175 | 2,312 and 2,995 |

At REPEATABLE READ, which is sysbench's default, it was 2,353 and 3,648 against 3,085 and 2,546. So the gain is about a tenth with 64 clients and within the noise
with 16, and **twice PostgreSQL's rate is not reached.** The queue for the warehouse is still most of the statements' time. What its holder now waits for is
round trips, and a district that a new order keeps over some forty of them. The client alone takes as much processor time as the primary. Workers that spin did not
help (3,079 and 4,072). More warehouses were not tried.
