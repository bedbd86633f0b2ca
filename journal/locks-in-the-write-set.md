# A large write set is its own lock table

**In short.** A transaction's row locks spill with its writes, and a key counts as locked while it is in one of the spilled
layers. Lock escalation and the limit of 6 million locks are gone. This overturns what
[the memory budget](memory-budget.md#row-locks) says of them.

## Problem

From 262,144 row locks on, a transaction locked all rows of the tree as soon as no other writer was in it. A DELETE of
7 million old rows thus stopped 47,000 unrelated inserts a second for 15 s. If other writers were always there, the locks
piled up to 144 MiB in a table of 262,144 buckets, and then the transaction *waited* for the whole tree.

## Options

Only the last was built.

| Option | Trouble |
|---|---|
| Escalate to ranges of keys | The key of a payment is (wallet, id), so the old rows and the new ones share every range |
| Keep short fingerprints of the keys in memory | Memory still grows with the rows, and a false match makes a payment wait for the whole statement |
| Spill the locks into a tree of their own | It writes every key to the log once more, although nearly all are in the write set already |
| Let others read the write set in memory too | Every write of every payment would have to latch its own map |
| **The hash table for what is in memory, the layers for what has spilled** | Chosen. Layers are B+trees, which any task can read already, and they are dropped at exactly the savepoints at which the locks must go |

## How it works

`src/txn/context/row_locker.h` states the rules. Four things were less obvious than the idea.

- **Locks without writes.** `SELECT ... FOR UPDATE` of millions of rows writes nothing. Such a lock becomes a *note* in the
  write set, which spills and rolls back like a write. An UPDATE writes its row right after locking it, and makes no notes.
- **Waiting.** The owner holds one more ordinary lock, its *token*, and whoever wants a spilled row waits for that, as a
  PostgreSQL backend waits for a transaction id. Deadlocks, timeouts and reports thus needed no new code. The token is
  replaced only by a rollback that drops layers; a new one at each spill would have restarted `lock_timeout` for ever.
- **A waiter lets go of the row in the hash table.** Otherwise the owner's UPDATE after its own SELECT FOR UPDATE would
  deadlock with it.
- **A payment's check.** With no large writer on the tree it is one load. Otherwise it is a Bloom filter of 16 bits a key,
  and a look into the layer only on a match. The same filter spares it the look into the overlay during the fold.

## Measured

One statement on a table of 7 million rows, beside two clients that insert between those rows every 2 ms. The machine had
a load of about 90 on 32 cores, so only the large differences mean something.

| Statement | Locks | It took, s | Longest insert, ms | Most memory of the budget, MiB |
|---|---|---|---|---|
| DELETE | escalation | 15.7 | 10,937 | 37 |
| DELETE | spilled | 11.0 | 32 | 63 |
| SELECT FOR UPDATE | escalation | 4.1 | 3,834 | 9 |
| SELECT FOR UPDATE | spilled | 8.7 | 38 | 63 |

Locking rows without writing them has thus become dearer: each key now goes into a layer, and so into the log.

A build that logged every turn of a task over 1 ms of processor time found one more stall: 4 to 6 ms at each spill, for
unmapping 24 MiB. That memory now goes back a block at a time, and those turns are gone.

## What went wrong on the way

A draft that replaces its tree takes no row locks, so it gets no filter. But it becomes an overlay if it has erasures, and
the fold took its empty filter to mean that the overlay held no row. No unit test noticed. The cluster simulation found
stale index entries in 9 seeds of 300.
