# What became of each bug of 0.5.0

Independent tests of 0.5.0, and of its fixes, numbered their finds by subject. The ids that begin with `known` are what the project had noticed by itself. [The known issues](../docs/known-issues.md) describe what is open.

## Fixed

| Id | Entry |
|---|---|
| user-1 to user-4, drivers-2, drivers-3, break-3, break-4 | [The loss of a transaction went to a driver's own statement, and the application never heard of it](bugs/clients-loss-went-to-housekeeping.md) |
| gateway-1, gateway-3, field-6 | [A gateway's session reported a lost implicit transaction unasked](bugs/gateway-error-sent-unasked.md) |
| flight-1, flight-2, record-3, break-1, break-2 | [A refusal or a cancel request took a BEGIN away, and the statements behind it committed one by one](bugs/clients-begin-taken-away.md) |
| design-1, gateway-2, record-2, gateway-4, break-5 | [A COMMIT that had taken effect ended in `57P01`](bugs/farewell-behind-a-commit.md) |
| record-4, seed-2 | [A short payment through a gateway got `08007` for the sake of other replies](bugs/commit-lost-its-replies.md) |
| field-3 | [Replies that were written were thrown away when the server closed](bugs/replies-cut-at-the-close.md) |
| design-3 | [A record joined the transaction of an exported snapshot, and its rows were rolled back](bugs/sql-record-joined-an-export.md) |
| record-5 | [ROLLBACK TO or an exception block saved a transaction that a full log had refused](bugs/sql-savepoint-saved-a-refused-transaction.md) |
| flight-5, flight-6 | [A terminated session committed at its Sync, and counted as idle there](bugs/clients-sync-was-no-statement.md) |
| flight-3, drivers-4 | [Requests behind a COPY, or behind a Close in an outage, were never answered](bugs/clients-requests-never-answered.md) |
| known-38, known-112 | [Without a storage majority, requests in flight each waited 3.9 s in turn](bugs/txn-requests-in-flight-waited-in-turn.md) |
| drivers-7 | [A statement whose Parse was refused got 26000 for good](bugs/clients-refused-parse-was-forgotten.md) |
| known-9, known-16, design-8 | [Through a gateway, what was terminated or cancelled ran again](bugs/terminated-session-resumed.md) |
| flight-4 | [A client that had closed its connection kept its locks and committed, if its statements were short](bugs/closed-client-with-short-statements.md) |
| seed-3, record2-3 | [A gateway that had paused closed its clients that were in the way of others](bugs/farewell-through-an-unheard-gateway.md) |
| design-7, gateway-11, limits-7 | [A switchover closed sessions for the sake of a limit on connections](bugs/resumed-session-lost-its-place.md) |
| design-2, gateway-5, design-6, gateway-8, user-5, known-19, known-60 | [A resumed session differed from the one that it continued](bugs/resumed-session-was-another.md) |
| gateway-6, gateway-7 | [Saved sessions took the primary beyond its memory, and broke the link of others](bugs/saved-sessions-took-memory.md) |
| gateway-10 | [A gateway that stopped closed a pipeline's open transaction without its 5 s](bugs/drain-closed-a-flushed-transaction.md) |
| core-4 | [After 512 starts of gateways within ten minutes, no new gateway served anybody](bugs/gateways-ran-out-of-outcomes.md) |
| known-20 | [SKIP LOCKED skipped rows that nobody had locked against it](bugs/txn-overflow-taken-for-a-lock.md) |
| feed-1, safe-1, safe-2 | [`pg_dump` beside a migration had the new schema with the old rows](bugs/dump-beside-a-migration.md) |
| feed-2 | [A stream that failed withheld the sound commits before the failure](bugs/feed-failure-withheld-sound-commits.md) |
| feed-3 | [A stream skipped a write if its slot had confirmed a snapshot's position](bugs/feed-confirmed-position-of-a-snapshot.md) |
| field-1 | [A subscriber never got a long value that an update wrote again](bugs/feed-long-value-never-sent.md) |
| feed-4, feed-5, known-64 | [Four kinds of dump did not restore](bugs/dumps-that-did-not-restore.md) |
| feed-6, feed-7, known-91 | [A stream was refused beside large commits, or stopped at a long prefix](bugs/feed-stopped-for-no-reason.md) |
| pool-1 | [A refill brought pages of an abandoned history (pool-1)](bugs/refill-from-another-history.md) |
| ops-1 | [A restore followed a log that had been given up (ops-1)](bugs/restore-followed-a-fork.md) |
| log-1, log-2, ops-4 | [Nodes that knew better were not heard, and stores ended themselves (log-1, log-2, ops-4)](bugs/witnesses-were-not-heard.md) |
| ops-2, ops-3, known-14, known-15, safe-3 | [The upgrade bound a name to a namesake, or left it to miss a rename](bugs/upgrade-guessed-what-a-name-means.md) |
| ops-5 to ops-7 | [The check after an upgrade stopped inserts, slowed a failover, or never ended](bugs/upgrade-check-stopped-service.md) |
| known-12, known-13, known-22 | [An upgrade showed outdated generated values, and hid domains that it could not judge](bugs/repair-generated-value-before-its-check.md) |
| known-21 | [A unique index judged rows by other keys than its definition gave](bugs/sql-unique-index-and-later-overload.md) |
| known-10, known-11 | [`release-page` kept a value that was computed from damage, and said that no row was lost](bugs/repair-kept-a-computed-value.md) |
| shown-1, shown-2, core-2, core-5 | [Plain writes ended a quarantine, and `repair-table` called a doubtful table whole](bugs/repair-writes-erased-the-evidence.md) |
| known-23, core-6 | [`--accept-loss` ignored a partition's bounds, and could not call a rule's function](bugs/repair-rules-of-kept-rows.md) |
| core-3 | [A repair that was interrupted after its commit never named the rows that it had deleted](bugs/repair-report-was-lost.md) |
| core-1 | [A restored cluster gave out the id of a dropped tree again](bugs/txn-restored-cluster-reused-tree-ids.md) |
| ops-9, safe-4 | [A host whose name ends in a digit was taken for a time](bugs/backup-host-taken-for-a-time.md) |
| ops-8, known-3 | [A restore could not reach a clean stop during which the keepers had stalled](bugs/log-last-tick-of-a-slow-stop.md) |
| schema-1 | [A reader of a `security_barrier` view found hidden values through errors](bugs/barrier-view-leaked-through-errors.md) |
| schema-2 | [Any member of a group could take all of the group's privileges away](bugs/drop-owned-stripped-the-group.md) |
| known-27 | [A gateway could make up its clients' addresses](bugs/security-gateway-made-addresses-up.md) |
| record-1 | [A standby crashed when its readers met rows that were changing](bugs/standby-dropped-a-pinned-slice.md) |
| limits-1, limits-4, machines-1 | [Admitted clients got "out of memory" for a payment, and the memory did not come back](bugs/crowds-without-memory.md) |
| limits-6 | [Each user that had ever logged in kept 13 KiB](bugs/memory-of-users-that-had-gone.md) |
| limits-8, flight-7 | [A transaction that was open without BEGIN queued behind its own waiters](bugs/open-transaction-queued-again.md) |
| known-93 | [Clients could end a gateway whose limit was raised](bugs/no-mapping-for-a-stack.md) |
| known-94 | [A storage node stopped with "Invalid argument" on large sectors](bugs/sectors-above-4-kib.md) |
| limits-5, record2-1, record2-2, record2-4 | [Among many storage nodes, an order never ended, another ended too soon, and a cut stopped all writes](bugs/store-limits-of-large-clusters.md) |
| known-35 | [One second of batches could be half a minute of a build](bugs/txn-a-second-of-batches.md) |
| drivers-6 | [The catalog gave text columns a collation that DDL refuses](bugs/sql-default-collation-had-a-locale.md) |
| seed-1, known-72 to known-74 (the judges were wrong) | [Two false alarms of the simulation, and three excuses that were too wide](bugs/simulation-false-alarms-of-late-clients.md) |

## Fixed in part

| Id | Entry | What is open |
|---|---|---|
| known-1 | [An update that the stores had skipped was lost with the last cache (narrowed, still open)](bugs/repair-skipped-update-was-lost.md) | The last cache goes before a store has noticed |
| known-2 | [Expiry on one disk freed the log of another that it could not tell from it](bugs/backup-expiry-on-an-unknown-disk.md) | A clone of the whole disk |
| known-84, known-30 | [Restarted keepers wait for the record (known-84)](waiting-for-the-record.md) | An old record that is put back in etcd |
| known-25 | [One keeper's archive could bring a dropped user back](bugs/security-forged-archive.md) | Log that only the forger has archived |
| known-26 | [A restore of an old backup believed forged users](bugs/security-backup-without-a-head.md) | Backups of 0.1.0 and 0.2.0, one machine, and a restore without a key |
| known-29 | [`--adopt-users` and `release-page` believed any list of keepers](bugs/security-any-keepers-believed.md) | A storage node that registers twice |
| known-31 | [One address could silence the monitoring port, and its token travelled in plain text](bugs/security-monitoring-port.md) | The certificate, and floods from many addresses |
| known-17, known-18, known-57 | [Through a gateway, what was terminated or cancelled ran again](bugs/terminated-session-resumed.md) | A new primary's list, a full log, and requests that go on behind their COMMIT |
| design-5, gateway-9, user-7 | [A switchover failed short transactions that were chained, or that waited for a second connection](bugs/switchover-failed-short-transactions.md) | A second connection that has to log in, and automatic handovers |
| design-4 | [Saved sessions took the primary beyond its memory, and broke the link of others](bugs/saved-sessions-took-memory.md) | The gateway's own memory |
| flight-8 | [A refusal closed held cursors that it had nothing to do with, and leaves a refused unlock in effect](bugs/clients-refusal-closed-held-cursors.md) | A refused unlock |
| drivers-5 | [A statement whose Parse was refused got 26000 for good](bugs/clients-refused-parse-was-forgotten.md) | A failover before the statement's first use |
| known-32 | [A keeper stopped when the sync of a directory found the disk full](bugs/log-sync-on-a-full-disk.md) | The sync of a store's pages at its start |
| crowd-1, limits-2 | [Admitted clients got "out of memory" for a payment, and the memory did not come back](bugs/crowds-without-memory.md) | The fall of the rate, and lasting pipelines of nearly 10,000 clients through a gateway |
| ci-1, known-56 | [Some of the tests' nodes got a hundredth of the processor that the others got](bugs/tests-nodes-starved-in-a-shared-session.md) | That starved nodes caused the changes of primary is an inference, and the other stalls are unexplained |

## Open, with no fix tried yet

| Id | Test |
|---|---|
| field-2, field-4, known-92, field-5, user-6, user-8, user-11 to user-13, user-15, flight-9, rate-1, schema-3, log-4 to log-6, known-28, known-96 | An expected failure |
| limits-3, machines-2 to machines-4, log-3 | None yet, since they are about rates |
| ops-10, user-9 | None, since they need the program of an earlier version |
| drivers-1 | None. The driver sends the statement again, and an ERROR in place of the FATAL `08007` might keep it from that |
| user-10, user-14, known-58, known-59, known-97, known-98 | None |

known-5 did not show in 7.1 million writes to all 256 shards of 5 to 63 storage nodes under faults, but the shards were only thinly filled. known-4, known-6 and known-7 have not been reproduced.
Every other id that begins with `known` is as it was in 0.5.0.
