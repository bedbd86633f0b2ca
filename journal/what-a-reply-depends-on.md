# Each reply says what it depends on

Three known issues had one root. The responder decided whether a buffer needed confirming by parsing its own bytes, and every session depended on every
schema change. So [a Sync that had only read could be refused](bugs/clients-a-refused-sync.md), [a timeout waited 4 s for a lease](bugs/txn-cancel-without-a-lease.md),
and [one ALTER beside hung disks stopped all reads](bugs/txn-one-truncate-stopped-every-read.md).

## Replies

A reply can now be written only through `Responder::reply(Dependency)`, which says whether it depends on the log or on nothing. The position is the one that the
session's `Gate` has collected.

Storing a position with each reply was considered, and not built. Replies leave in order and a session's position only rises, so a buffer needs only the last one. Sending a
durable prefix early would cost a second write for each payment. It would also be less safe, since a commit that changes a tree counts for a transaction even if it comes after
the tree's use (G5). So a connection has one flag and one position, which is also all that a worker needs to answer many connections in one batch.

A Sync needs no rule of its own any more. Its ReadyForQuery depends on nothing, and a session with an unconfirmed commit always confirms.

| A commit at a Sync is refused, and | The client gets |
|---|---|
| The last completion is still in the buffer | The error in its place, as in a simple query |
| All results have been sent | `FATAL`, since psycopg would take the error for the Sync's only answer |

A `40001` at a Sync stays an `ERROR`, as in PostgreSQL.

## Timeouts

Letting `57014` leave unconfirmed was not enough, since a RowDescription or a BindComplete nearly always waits before it. And a read that has finished, and waits for the lease,
must hear its timeout too. So the confirmation looks at the statement's interrupt every half second, and then drops the replies like a refusal. It does not look at
once, because dropping costs the transaction its savepoints, and an ordinary timeout on a healthy cluster must keep them. It never looks while a commit is unconfirmed.

## The schema

| Option | Judgement |
|---|---|
| Keep a change's locks until it is durable, and publish it then | A commit in doubt would need somebody to hold its locks after its session has gone. Not built |
| Track the dependency at each place that shows a name | Names show in errors, catalog views and shared plans, and one missed place breaks R5. Not built |
| Keep the versions since the last durable one, and choose as a snapshot does | Chosen |

`CatalogView` takes the schema as of the position at which its transaction would take a snapshot. A change is published on the trees that it has locked, so whoever
uses one of them moves to the end of the log, and sees the change and waits for it. Others never see it, so nothing needs tracking. A payment still reads one word to learn that its schema is current.

Three traps were found by reading, before any test:

- Two changes can be published in the opposite order of their commits. Giving the second the later position would hide a durable change from a holder of its table's
  lock. So `SchemaHistory` inserts it at its own position, and applies it to the later versions too.
- A refusal makes the session forget what it depended on. Its schema must then go back too.
- A statement whose Parse was refused stays usable, and its columns may come from a change that is not durable. So a statement remembers the position of its schema.

## Cost

`sql_bench --benchmark_filter=pay/prepared` ran with and without this change and [the check of a row's identity](rows-after-a-wait.md), both programs at once on one core of a busy machine.
In five pairs, a payment took 8.6 to 10.8 us of CPU, and the two sides of a pair differed by 0.4% at most, in both directions. Runs one after the other varied by 60%, and showed nothing.
That benchmark has neither the responder nor contention, and the whole main job was not measured.

## Which replies are dropped

The error answers the first message that had no reply yet. If that was a step of an extended query, all up to the next Sync is skipped, as in
PostgreSQL. So the replies to such steps are confirmed and sent before a simple query that follows them without a Sync.

If a refused transaction has had a savepoint, its COMMIT rolls back and fails with `53000`, since a driver may believe that ROLLBACK TO has saved it.
Some replies say nothing of the database, and go out unconfirmed if no others wait with them: those to BEGIN, SAVEPOINT, Close and a Sync that commits
no write, a Parse or Bind of a statement that neither queries nor uses a table, and the error `57014`.
A statement whose Parse was among the dropped replies may be used, or prepared again. A connection keeps the latest 100 of these.
But if the end of an earlier statement of that name was among dropped replies too, neither is left, and the name gets `26000`.
