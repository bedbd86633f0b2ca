# Some waits of a statement ignored cancel requests, and some queues made an outage last for minutes

## How it showed

Found by their fixer.
Reading every wait in `src/` found these, and tests then showed them.

- A statement whose client had stopped reading kept its locks for 60 s, whatever its timeout, and could not be cancelled.
- One that waited for a page, or for room in the cache, heard a cancel request only when that wait had ended.
- While the log stood still, clients that needed a new block of one sequence tried one after another, for 4 s each. The same queue formed for the
  versions of pages after a failover, and for the allocator's maps. No timeout applied to the first.
- While no page store answered, misses waited for 4 s each in groups of 192, so the last of a thousand heard of it after 24 s.
- After a failover, making a tree waited for the listing of the old ones. That is repeated until it succeeds, so with the page stores away
  the statement, or its commit, never ended.

## Cause

A cancel request wakes only a wait for a lock. And a mutex around a call with a deadline multiplies that deadline by the number of waiters.

## Fix

- `wait_interruptibly` (`io/tasks/interruptible.h`) looks at the statement's interrupt ten times a second.
- Within a statement, results are written by a task of their own. If the statement is ended, that write goes on, and the error follows it.
  So the locks go at once, and the connection stays usable.
- `AttemptQueue` takes the place of those three mutexes. When an attempt finds storage unavailable, all who waited behind it hear that.
- A read from storage counts its time in the queue, if storage has answered nobody meanwhile. Each still gets 100 ms.
- `TreeStore::create` fails when an attempt at the listing does.
- On a backup server, a read that waits behind reads which hang gives up too, once it has been refused.

## Tests

`Waits.*` in `src/pgwire/queries/waits_test.cc`, `Outage.*` in `src/pool/failures_test.cc` and
`Trees.ACommitThatMakesOneFailsIfANewPrimaryCannotListThem`. The allocator's queue, the waits for room in the cache and the backup server's
have no test of their own.

## Cost

A large result starts one task for each buffer that it sends. A client may be told of an outage that has ended just as its turn came.
