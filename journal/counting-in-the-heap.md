# Counting memory in the heap

**In short.** `operator new` charges every block to the connection that allocates it. Each user and each connection may
have a fraction of what the others leave. This replaces the charges that [the first budget](memory-budget.md) made place
by place.

## The problem

The first budget counted only where somebody had thought of it. A hundred read-only connections that joined `pg_type`
five times took 7 GiB, where 528 MiB were promised. It also had no owners: one connection's prepared statements could
fill it, and then nobody could prepare, and the administrator could not log in. Nothing limited temporary files.

## How to count

| Option | Against it |
|---|---|
| Charge the places that were missed | The next feature brings new ones. Savepoints, names of statements, the row that a cursor holds and the pieces of a long query were all uncounted too |
| An allocator parameter on every container | It is as easy to forget, and `std::string` and `std::function` run through all the code |
| A mimalloc heap for each connection | Each size of block would take a page of its own, where a connection now has 28 KiB in all |
| Count what a task allocates less what it frees | Plans and the engine's spare state are freed by other tasks, so the count of a long-lived connection would drift |
| **A header of 16 bytes on each block, which names its account** | Chosen |

Only the last was built. The earlier entry had rejected counting in the allocator because it "can only throw at places
that are not ready for it". That is true, so counting and refusing are apart. The heap counts everywhere. It throws only
for large blocks, and only in SQL code, which has always had to expect an exception. Small blocks are noticed by the check
for interrupts, which every long loop passes anyway. Two kinds of code inside a statement cannot take an exception and
forbid it: the engine, and Abseil's hash tables, which change their capacity before they allocate.

## How to share

Fixed shares would have to be tiny, since nobody knows how many users will come. So a share is a fraction of what is
left, as network switches share their buffers among ports (Choudhury and Hahne's dynamic thresholds). A lone user gets
half, and a second one half of the rest. The price is that a statement which needs 90 MiB on an idle server can fail
while another user is greedy. Taking memory back would avoid that, but only by cancelling statements that were within
their share when they began.

The ledger's thousands of connections would use up any such share. So the first 128 KiB of each connection are shared
out apart, and a user who may write gets nearly all of that.

## What was measured

Peak resident size of a primary with 32 MiB of cache, which may have 544 MiB, under attacks from
`test/operations/test_greedy_clients.py`, one run each:

| Attack by a read-only user | MiB |
|---|---|
| 100 connections that join `pg_type` five times | 210 |
| One connection that prepares statements of 1 MiB | 161 |
| 8 connections that prepare statements with names of 60 KB, the worst of the 19 | 265 |
| 30 connections that set savepoints | 182 |
| 30 connections that ask for a row of 4 GB | 169 |

Under 8,000 payments a second from 400 clients, the functions that count took 0.2% of the primary's samples in a profile.
The two that hold the rest of the new work, the switch between tasks and the check before a statement, took 0.5% with all
that they did before. The machine was too busy to compare rates.

The first version had a real bug of the kind that the earlier entry feared. A simple query commits and then appends its
completion to the replies, and if that doubled the buffer, the heap could refuse it. The client saw 53200 for a row that
was there. A test now runs such a statement with every amount of room, in steps of 4 KiB.

A wrong guess showed in the unit tests. A sort that spilled for want of memory was refused all the same, because the
simulated disk keeps its files on the heap. A file's memory is now nobody's.

## Holes

A reader could fill its share with prepared statements, close seven of every eight, and go on with longer ones. The
count stayed within the share, while the primary grew by 517 MiB with one connection and by 585 MiB with 400.

| Option | Against it |
|---|---|
| Hold the budget against the resident size | It does not say who is to blame. And at full size, an error of 1% about the cache and the directory would refuse every payment |
| A heap for each user | mimalloc's heaps belong to one thread, and only that thread may ask how full they are |
| **Count each user's blocks in each page, by their addresses, and charge the rest of those pages** | Chosen |

Only the last was built. The same attacks now grow the primary by 120 and 139 MiB. Small connections of writers are left
out, so a payment pays one test of a flag for each block. That left a way in, and
[now all blocks are watched](bugs/security-holes-of-writers.md).

## Shares that were too tight

The first shares refused work that had run before them. A reader could not sort two rows of 16 MiB, because the sort
held each row several times over and merged every run at once; now long records go straight to the file, and the width
of a merge follows their length. An `INSERT` of 100,000 rows needed more than a writer's 144 MiB, which became 168.
Giving back the parser's reservation early had not been enough. A reader could open only 3,076 connections, so its small
and large memory now have one bound together. Even then 2,789 of 4,000 simultaneous scans were refused, so the scans of
a reader who is short of memory take turns.

## What stays when a client has gone

The tests of greedy clients passed in some orders and failed in others. A reader that had left still held 26 MiB: its
plans in the shared cache and the engine's spare lock holders, each with the heap pages that it kept. And the `INSERT` of
100,000 rows had only 2% to spare, so any such remainder made it fail. Now the lock holders are charged to nobody, and the
cache takes only 16 plans from clients whose blocks are watched for holes; the same attacks leave 5 to 6 MiB. One
connection of a writer may have 7/8 of its user's share instead of 3/4, with which 110,000 rows pass and 120,000 do not.

## The accounts and shares, as built

Each connection has an account, and the heap charges to it every block that the connection's task allocates: messages,
parse trees, plans, portals, savepoints, rows, locks and anything else. A block stays charged until it is freed. Three
things that do not come from the heap are added: its stack, 16 KiB for TLS, and what PostgreSQL's parser takes while it runs.
An idle connection keeps 8 KiB of stack. A request runs on a shared stack, of which there are 160 for each worker and at least 1,280, or else on its own, which then counts as 16 KiB, and more while it waits deeper than
32 KiB. A connection is counted with 20 KiB from its login, so that it has room for its payments. That is also what it takes once
192 MiB are in use, since it then frees its buffers between transactions. So 10,000 connections fit, or about 6,800 with TLS, and further ones get `53300`. `spillway_memory_budget_used_bytes` shows the sum.

The allocator gives a page back only when all of its blocks are free. So the holes in the pages that clients' blocks keep
count as well, beyond the first 16 MiB. Each user pays for those around its own blocks, and whoever fragments the heap is
the one who runs out. Blocks that are charged to nobody lie in other pages.

## Shares

A share is a fraction of what the others leave at that moment. So the last of the memory is never handed out, and a
newcomer always finds some. The first 128 KiB of each connection are *small* memory, and the rest is *large*. A user counts as read-only if it has no right to write anything.

| Who | Small memory, of 280 MiB | Large memory, of 256 MiB | Connections |
|---|---|---|---|
| A read-only user | with its large memory, 5/8 of 256 MiB | half | half of the places that others leave |
| A user who may write | 15/16 | 7/8 | all but 3 places |
| The administrator | all, and 8 MiB more | all, and at least 4 MiB of those 8 | all of `max-connections` |
| Clients that have not logged in, together | half; then the oldest is dropped, unless only 32 are there | | |
| One connection | | 7/8 of what its user's other connections leave; a reader's, 3/4 | |

On an idle server, one statement can thus have 96 MiB if its user only reads, 196 MiB if that user may write, and 224 MiB
if it is the administrator's. That is enough to copy rows of 16 MiB out and in, in any format, to sort them, and to insert
100,000 short rows in one statement. Give the ledger a user
of its own: the administrator's room is kept from other users, even from those that are over their shares, but not from the administrator's own connections.

A connection that does not grow is never refused, whatever others take. One that is over its share can still run
`ROLLBACK`, `COMMIT`, `CLOSE`, `DEALLOCATE` and `DISCARD`, however far over it is, in a text of up to 1 KiB. It may keep 16
prepared statements and portals of those.

5,000 connections draw about 150 MiB, and so leave 40 for what can spill. Beyond 6,500 nothing is left for it: large writes
and sorts still work, but in pieces of 16 and 64 KiB.

A definition is charged to the connection that made it. Those that a primary has loaded count in the budget, and so shrink
everybody's share alike. A schema that an earlier version let grow beyond the limit still loads, and its tables can be used and dropped.

A session that has changed tables, or whose snapshot is older than an index, holds only that difference. An open statement, a
prepared one and an idle session keep the schema that they last saw. It shares all but some kilobytes with the next one, and the old definitions of the
tables that have changed. Those stay charged to whoever made them.

| Who | Together | One user, of what the others leave | One sort, of what its user's others leave | A lone sort |
|---|---|---|---|---|
| Read-only users | a third | half of half the space | three quarters | 3/16 |
| Users who may write | half, whatever readers take | 7/8 | 7/8 | 38% |
| The administrator | within that half | all | 7/8 | 44% |

Read-only users do shrink each other's shares. `--temporary-file-limit` bounds all files together, so where it is the
tighter bound, readers shrink the writers' shares too.

The files together may have an eighth of the process's limit on descriptors. A read-only user gets half of those that
others leave, and a user who may write 7/8. One more fails with 53400 too. A sort or a grouping has one file.
If that reaches the process's limit on the size of a file (`ulimit -f`), the statement fails with 53100.

Every 4 KiB of every temporary file has a checksum (`io/scratch_file.h`): those of sorts and builds, the history of old
snapshots, and the caches of old rows. A statement that meets damage there fails with `XX001`. The database is not harmed, and
it is the database node's own disk that is at fault.

- The part of a request's stack between 16 and 32 KiB. Anything deeper is given back when the task next waits.
- A connection may be over its share by 24 KiB, and by what it allocates in small blocks between two checks or in one
  call into the engine, or by what its [schema](../docs/reference/memory.md#the-schema) differs in, which is 4 bytes for each index that is newer than its snapshot.
  That memory is counted, and so shrinks the shares of others, but it is not refused.
  A user who keeps more than 32 MiB of holes does not get those 24 KiB.
- What exceeds 96 MiB of a schema that an earlier version made.
- The first 16 MiB of holes. On an ordinary day these are pages that the workers have opened and hardly touched.
- The engine's spare lock holders, about 1 KiB for each of the most connections that there have been at once.
- Unfinished handshakes at the port for other nodes, up to 8 MiB.
- Up to 32 clients that have not logged in may be over their share, so that logins do not push each other out of a full server.
- The page directory, 16 bytes a page: 1/1024 of the data.
- Up to some 60 bytes for each page that has left the cache and is [checked by a digest](../docs/guide/security.md#a-memory-node-is-trusted-with-what-it-holds):
  inner nodes, and the pages in which large transactions keep their changes.
