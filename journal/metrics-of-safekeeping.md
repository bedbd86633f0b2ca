# Who knows how old the last backup is?

Nothing told an operator that the nightly backup had stopped, that a certificate was about to expire, or that a slot's consumer was gone.
Of these only the backup needed a decision, since `backup` is a command that ends, and no node knows that it has succeeded.
The options were weighed on paper. Nothing here is on the path of a transaction, and nothing was measured.

| Option | Why not, or why |
|---|---|
| The backup server reports it | It has no monitoring port, and a backup to a local directory has no server |
| The keepers report their records of backups | They get a record before the backup has ended, and store it only if there is an archive |
| A row in the database | It would outlive etcd, but needs a new request to the primary, and a backup works without a primary |
| **The command writes the time to etcd** | Kept. It changes no format and no protocol. The value is signed, and the database nodes put it back, as they do the roster |

The price is that the time is forgotten if etcd is wiped while no database node runs, or is down when the backup ends. Both give a false alarm, and never a false calm.

The metrics are timestamps and not ages, so "never" is 0, which the same rule finds overdue. An age of -1, as for `slot_seconds_left`, would have looked fresh.

The archive's alert goes by time: has the keeper archived what it had a minute ago? A limit in bytes would be seconds of log on one cluster and days on another.
`slot_seconds_left` alone makes a bad alert, since it is short at a high rate even if the consumer keeps up, and -1 once the slot is lost. So there are also the backlog and the number of lost slots.

A certificate's expiry comes from the contexts in use, and not from the files. A file that was renewed without SIGHUP must go on alerting.
