# What do connectors need beside the stream?

Running the statements in the sources of Debezium and PeerDB showed five refusals and one empty view. Neither program itself was run, and nothing here was timed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What does `DEFERRABLE` wait for? | Nothing. A serializable transaction that only reads takes effect at its snapshot, so every snapshot is safe | |
| Where is a message stored? | Among its transaction's changes, under a reserved id in place of a table's. Savepoints, spilling, order, confirmation and failover are then those of rows | A hidden table would need a publication, and rows that somebody deletes |
| What does `pg_logical_emit_message` return? | The snapshot's position, from which a stream gets the message | Its own position is drawn only at the commit. NULL would break clients that scan the result and ignore it |
| A message that is not transactional? | Refused | It needs a commit of its own beside the caller's, and a form without Begin and Commit. Sending it as a transactional one would lose it at a rollback |
| Who knows a stream's progress? | Its slot in memory, whose claim already names the session | The session's `Activity` is kept small for payments |
| The keepalive settings? | Accepted without effect, like `deadlock_timeout`. We probe after 10 s of silence anyway | They were refused before, since `SHOW` gives 0 where PostgreSQL gives its machine's default, but that failed the logins of tools. Setting them on the socket would fight the [prober of silent clients](silent-lock-holders.md), and behind a gateway the socket is another process's |

## What is left

Debezium also calls `pg_current_xact_id()`, which [came later](transaction-ids.md). The id in a stream's Begin is still derived from the commit's position, so it is not the one that the transaction was given.
