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
