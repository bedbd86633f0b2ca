# How does a transaction get an id?

Debezium asks for one at its first start, outboxes order their rows by them, and a direct client has no other way to learn the fate of a commit in doubt.
The engine has no use for ids: a snapshot is a position in the log. So a payment must not pay for them. Nothing here was timed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who gets one? | Only who asks. The state lies with the other parts that a payment never allocates | An id at the first write, as in PostgreSQL, puts a shared counter and a stored fate on every payment |
| Can it be the commit's position? | No | That is known only at the commit, and a row must hold the id before |
| Where is the fate? | The commit writes the id into a tree. Not running and not stored means rolled back, on any later primary too | A bitmap takes 1/100 of the room, but neighbours would lock one row, and conflict above READ COMMITTED. The catalog's tree is reread by standbys at each change |
| And a transaction that only reads? | Its id is stored by a commit beside it | With a write of its own, a serializable reader could fail at its commit |
| How is the room bounded? | A tree for each 16 million ids, of which 16 are kept besides the present one. Dropping a tree costs next to nothing | Erasing old rows one by one doubles the writes |
| Which ids does a snapshot show? | Those that are running, and those in a list of recent commits whose position lies after the view's | The running ones alone are not enough. A statement reads at the durable end of the log, so a transaction may have ended and not be visible yet, and an exporter would skip its rows |

A commit says that it has its place only just after it has it, so a view may already show a transaction that counts as running. Those few are looked up in the tree, as of the view.

A standby has the trees, but cannot tell a running transaction from one that was rolled back. It refuses.
