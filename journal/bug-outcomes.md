# What became of each bug of 0.3.0

Independent tests of 0.3.0, and of its fixes, numbered their finds by subject. The ids that begin with `known` are what the project had noticed by itself.
An open bug's name in quotes is that of its expected failure, and [the known issues](../docs/known-issues.md) describe it. Where such a row links to no entry, no fix was tried for 0.4.0.

| Id | Outcome |
|---|---|
| record-1, design-6, core-2 | Fixed: [After a handler had caught an outage, commits were acknowledged before they were durable](bugs/gate-caught-refusal.md) |
| record-2, design-2 | Fixed: [Whoever had waited for a table's lock read from before the holder's commit](bugs/txn-lock-without-its-commit.md) |
| record-3 | Fixed: [The feed was not in the order of the commits](bugs/feed-order-was-not-the-logs.md) |
| record-4, txn-1, design-3 | Fixed: [SERIALIZABLE forgot what a constraint had read](bugs/txn-reads-of-constraints.md) |
| txn-2 | Fixed: [ROLLBACK TO did not free those who waited for a shared row lock](bugs/txn-shares-outlived-their-savepoint.md) |
| design-1 | Fixed: [Former keepers elected a primary although etcd knew better](bugs/log-former-keepers-beside-a-sound-etcd.md) |
| design-4 | Fixed: [REFRESH stored other rows, or failed, after an overload or a column was added](bugs/rights-refresh-changed-its-meaning.md) |
| design-5 | Fixed: [Under ON UPDATE CASCADE, a trigger's WHEN and a statement's trigger ran as the session's role](bugs/rights-cascade-conditions.md) |
| design-7 | Fixed: [A write that was bound before its table was published never reached the feed](bugs/feed-bound-write-not-captured.md). Its other half is pool-1 |
| clients-1, design-8 | Fixed: [A lost slot came back to life, and its stream stopped or had a hole](bugs/feed-lost-slot-came-back.md) |
| clients-2, feed-2 | Fixed: [The feed sent half a transaction when publications or slots changed beside it](bugs/feed-sent-half-a-transaction.md) |
| clients-3 | Fixed: [A generated column stopped a PostgreSQL subscriber](bugs/feed-sent-generated-columns.md) |
| clients-4 | Fixed: [`FOR ALL TABLES` published UNLOGGED tables](bugs/feed-published-unlogged-tables.md) |
| core-1, feed-1 | Fixed: [After a full temporary disk, the feed sent bytes that had been rolled back](bugs/gate-torn-temporary-append.md) |
| core-3 | Fixed: [A cursor that was too old took the history of its session's younger snapshots with it](bugs/txn-old-cursor-took-younger-history.md) |
| disks-1 | Fixed: [A complete backup that lacked one label was overwritten](bugs/backup-overwritten-without-a-label.md) |
| disks-2 | Fixed: [Expiry removed the log of a sound backup that lacked its plan](bugs/backup-expiry-without-a-plan.md) |
| disks-3 | Fixed: [After a change of the log's limit, log was freed that only one server had](bugs/backup-archive-after-a-lower-limit.md) |
| disks-4 | Fixed: [A restore chased the archive of a running cluster](bugs/backup-restore-chased-the-archive.md) |
| disks-5 | Fixed: [Damaged files of settings switched the archive off](bugs/backup-damaged-settings.md) |
| disks-6 | Fixed: [Expiry could not make room on a full disk](bugs/backup-expiry-on-a-full-disk.md) |
| disks-7 | Fixed: [Keepers did not start beside a failed archive](bugs/backup-start-beside-a-failed-archive.md) |
| disks-8 | Fixed: [A server with last week's backup of the same name stopped restores and expiry](bugs/backup-server-with-last-weeks-backup.md) |
| disks-9 | Fixed: [A resumed backup succeeded with a piece that was cut short](bugs/backup-resumed-with-a-short-piece.md) |
| disks-10 | Fixed: [A backup and its restore printed a time two seconds after their data](bugs/backup-printed-too-late-a-time.md) |
| disks-11 | Fixed: [A restore to a time failed without one of two servers](bugs/backup-one-of-two-servers.md) |
| feed-3 | Fixed: [A publication that was dropped and made again left a silent hole](bugs/feed-hole-while-publication-was-gone.md). The rest is slots-2 and slots-3 |
| feed-4 | Fixed: [`max_slot_wal_keep_size` without a unit was 1,024 times too small](bugs/feed-limit-in-kilobytes.md) |
| feed-5 | Fixed: [A change that went by its partitioned table's name had the partition's identity](bugs/feed-partition-had-another-identity.md) |
| feed-6 | Fixed: [One long row stopped a consumer that had only the documented rights](bugs/feed-long-row-stopped-a-consumer.md); [A very long change stopped a consumer that may only read](bugs/feed-long-change-held-twice.md) |
| feed-7 | Fixed: [Two truncations around a rename became one](bugs/feed-truncations-around-a-rename.md) |
| feed-8 | Fixed: [A sender whose socket was full did not hear its consumer](bugs/feed-deaf-while-sending.md) |
| feed-9 | Fixed: [A long transaction could not commit beside a busy feed](bugs/feed-failed-an-old-snapshot.md) |
| feed-10 | Fixed: [A refused `pg_drop_replication_slot` dropped the slot](bugs/feed-refused-drop-dropped.md) |
| feed-11 | Fixed: [After an exported snapshot, half of an acknowledged transaction was lost](bugs/feed-export-rolled-back-a-transaction.md) |
| log-1 | Fixed: [`--trust-disk` counted a second time](bugs/log-trust-disk-counted-twice.md) |
| log-2, orders-1 | Fixed: [A replacement retired the keeper that had a shard's last good copy](bugs/store-last-copy-retired.md) |
| query-2 | Fixed: [A group of a regular expression took its first alternative](bugs/sql-regex-groups.md) |
| outside-6 | Fixed: [A pattern with a lazy quantifier took another match](bugs/sql-regex-lazy-match.md) |
| log-3 | Fixed: [Log that was kept for a dead keeper took the room of the pages](bugs/log-kept-for-a-dead-keeper.md) |
| log-5 | Fixed: [Without io_uring, sessions ended without `57P01`](bugs/wire-last-words-without-io-uring.md) |
| log-11 | Fixed: [A full disk stopped a keeper whose files had been copied with holes](bugs/log-copy-with-holes.md) |
| orders-8 | Fixed: [Two lost holders were not replaced if the log had filled the keepers' disks](bugs/log-spare-room-on-full-disks.md) |
| outside-2 | Fixed: [A full btrfs stopped the keepers](bugs/log-full-btrfs.md). Open in part, and the reported case fails: "log that was copied onto btrfs" |
| outside-11 | Fixed: [A few passwords could be set, but not used](bugs/security-passwords-that-libpq-prepares.md) |
| binding-3 | Fixed: [A prepared label outlasted its table's change](bugs/sql-label-outlasted-its-table.md) |
| binding-4, upgrade-1 | Fixed: [The upgrade changed what views of 0.3.0 mean](bugs/sql-old-views-changed-their-meaning.md) |
| binding-5 | Fixed: [Another owner's overload failed every function that met it](bugs/sql-overload-of-another-owner.md) |
| binding-6, known-16 | Fixed: [A view's rows kept old fields, and had no type](bugs/sql-rows-in-views.md) |
| binding-7 | Fixed: [GROUPING meant the wrong one of two equal keys](bugs/sql-equal-grouping-keys.md) |
| final-1 | Fixed: [A new publication skipped a former partition's backlog](bugs/feed-backlog-of-a-former-partition.md) |
| final-2 | Fixed: [An older publication with fewer actions hid a gap](bugs/feed-backlog-of-other-actions.md) |
| slots-4 | Fixed: [A slot that is younger than its publication can stop at a gap that is none](bugs/feed-gap-that-is-none.md) |
| slots-9 | Fixed: [A very long change stopped a consumer that may only read](bugs/feed-long-change-held-twice.md) |
| stress-1, known-62 | Fixed: [Pending checks, cascades and triggers did not spill](bugs/sql-pending-work-did-not-spill.md) |
| wire-4 | Fixed: [One bulk write ended listeners that were not behind](bugs/wire-notifications-of-a-bulk-write.md) |
| wire-5 | Fixed: [A body that computed left other threads' commits in doubt](bugs/library-body-that-computes.md) |
| wire-6 | Fixed: [asyncpg could not send or read a table's row type](bugs/wire-row-types-in-asyncpg.md) |
| wire-7 | Fixed: [Binary COPY refused another database's array of an enum](bugs/wire-binary-arrays-of-an-enum.md) |
| known-11 | Fixed: [A partition's index that sorted otherwise was not adopted](bugs/sql-partition-index-of-another-order.md); [Default privileges of nothing held](bugs/security-emptied-default-privileges.md); [Another grantor was recorded than in PostgreSQL](bugs/security-choice-of-a-grantor.md) |
| known-25 | Fixed: [The feed ignored `binary`, and left out values that PostgreSQL always sends](bugs/feed-ignored-binary-and-left-out-values.md) |
| known-44, known-45, known-84 | Fixed: [A keeper whose local archive hung could not be stopped, nor its archive moved](bugs/backup-keeper-held-by-a-hung-archive.md) |
| known-46 | Fixed: [A backup server's hung disk held up a restore for ten minutes, and a check for an hour](bugs/backup-long-calls-on-a-hung-disk.md) |
| known-56 | Fixed: [An unknown regclass passed, and zones under posix/ were refused](bugs/sql-unknown-regclass-and-posix-zones.md) |
| locks-1 | Fixed: [A write that had waited for a sharer hit the row that had taken the key](bugs/txn-key-taken-behind-a-sharer.md) |
| locks-2 | Fixed: [A new child went to the row that had taken its parent's key](bugs/txn-child-of-the-row-that-took-the-key.md) |
| locks-3 | Fixed: [FOR SHARE SKIP LOCKED left out rows that others only shared](bugs/txn-sharers-turned-each-other-away.md) |
| locks-4 | Fixed: [A write from a cursor under a BEFORE trigger spoiled indexes](bugs/sql-write-from-a-cursor.md) |
| locks-5 | Fixed: [A cursor in a STABLE function lacked its statement's snapshot](bugs/sql-cursor-in-a-stable-function.md) |
| locks-6 | Fixed: [A STABLE trigger function took a snapshot for each query](bugs/sql-stable-trigger-snapshots.md) |
| locks-10 | Fixed: [Cascades differed from 64 rows on](bugs/sql-cascades-of-many-rows.md) |
| locks-11 | Fixed: [A write by key reached rows that were newer than its statement](bugs/sql-write-by-key-after-its-function.md) |
| locks-12 | Fixed: [A session kept an advisory lock that it had been refused](bugs/gate-refused-advisory-lock.md) |
| upgrade-2 | Fixed: [0.3.0 served directories that 0.4.0 had used](bugs/log-earlier-version-on-upgraded-directories.md) |
| upgrade-3 | Fixed: [A restored slot of 0.3.0 outlived a power cut](bugs/feed-restored-slot-and-a-power-cut.md) |
| upgrade-4 | Fixed: [CREATE INDEX changed what a function returns](bugs/sql-index-changed-a-function.md) |
| upgrade-5 | Fixed: [A dump lacked the indexes that waited for their check](bugs/sql-dump-without-unchecked-indexes.md) |
| migrations-1 | Fixed: [A write beside RENAME VALUE stored a label that no longer existed](bugs/sql-old-label-was-stored.md) |
| migrations-2 | Fixed: [`ROW(t.*) = ROW(u.*)` took NULLs for equal](bugs/sql-stars-in-compared-rows.md) |
| migrations-3 | Fixed: [Overloads on domains were mixed up](bugs/sql-overloads-on-domains.md) |
| migrations-4 | Fixed: [REFRESH needed rights that PostgreSQL does not ask for](bugs/security-refresh-needed-grants.md) |
| migrations-5 | Fixed: [Some statements spared a right](bugs/security-detours-around-rights.md) |
| migrations-6 | Fixed: [The fields of rows and polymorphic results lost their domains](bugs/sql-domains-of-fields.md) |
| migrations-7 | Fixed: [A function that waited for a migration filled the old row type](bugs/sql-row-variable-beside-a-migration.md) |
| known-12 | Fixed: [Other sessions could drop what a temporary table uses](bugs/sql-what-a-temporary-table-uses.md) |
| log-4 | Fixed: [A standby that reached no page store was handed the lead](bugs/log-standby-without-page-stores.md) |
| log-7 | Fixed: [Without a majority, whoever queued behind an idle transaction got no error](bugs/txn-lock-wait-outlasted-an-outage.md) |
| log-6 | Fixed: [A primary whose log writer alone was starved stayed](bugs/log-starved-writer.md) |
| log-8 | Fixed: [A switchover went to a standby that could not be elected](bugs/log-standby-that-cannot-win.md) |
| log-9 | Fixed: [The first page store could not join while a keeper was down](bugs/orders-first-store-beside-a-dead-keeper.md) |
| ops-1 | Fixed: [A damaged page of the feed could not be released, and a new slot then stopped writes](bugs/feed-page-could-not-be-released.md) |
| ops-2, known-8 | Fixed: [A repair left orphans under a foreign key that counted as valid](bugs/repair-left-orphans-under-a-valid-key.md) |
| ops-3 | Fixed: [Upgraded sequences looked unused, and could spoil a dump](bugs/sql-upgraded-sequences.md) |
| orders-2 | Fixed: [`release-page` deposed a sound primary, and so lost the only sound copy of the page](bugs/repair-release-deposes-a-primary.md) |
| orders-3 | Fixed: [`--accept-loss` kept half of an UPDATE, and rows that broke a constraint](bugs/repair-row-that-never-existed.md) |
| orders-4 | Fixed: [`--discard-rows` deleted rows that no refusal had named](bugs/repair-consent-for-other-rows.md) |
| orders-5, orders-13 | Fixed: [A newcomer was said to have left while it got its vote, and came back under a new primary](bugs/orders-dismissal-was-no-order.md) |
| orders-6 | Fixed: [`verify` did not read the newest log from disk](bugs/verify-cached-log.md) |
| orders-7 | Fixed: [`verify` passed although every stored copy of a page was quarantined](bugs/verify-quarantined-copies.md) |
| orders-9 | Fixed: [`status` stayed Healthy when a keeper's log was gone](bugs/verify-log-gone-and-healthy.md); [`verify` did not check a keeper's file `head`](bugs/verify-head.md) |
| orders-10 | Fixed: [Each `verify` mended only some of a damaged log](bugs/verify-wide-damage.md) |
| orders-11 | Fixed: [An abort that could never end was accepted](bugs/orders-abort-without-end.md) |
| orders-12 | Fixed: [Beside a switchover, `verify` called a sound log damaged](bugs/verify-beside-a-switchover.md) |
| orders-14 | Fixed: [Rows in doubt were named in hexadecimal for many types of primary key](bugs/repair-keys-in-hexadecimal.md) |
| log-10 | Fixed: [A lost store's copies were given to a store that could not write](bugs/orders-copies-for-a-stalled-store.md) |
| outside-1 | Fixed: [A killed keeper's late write overwrote what its successor had confirmed](bugs/io-write-outlived-its-process.md) |
| outside-3 | Fixed: [One statement ended a primary that was refused a thread](bugs/sql-refused-thread-ended-the-primary.md) |
| outside-4 | Fixed: [SIMILAR TO misread brackets that hold a class](bugs/sql-similar-to-brackets.md) |
| outside-5 | Fixed: [An alternative with both cases of a letter lost its capital](bugs/sql-alternative-loses-its-capital.md) |
| outside-7 | Fixed: [`~*` paired other letters than PostgreSQL does](bugs/sql-regex-case-pairs.md) |
| outside-8 | Fixed: [`--trust-disk` did not count while etcd's first member was down](bugs/log-first-member-of-etcd-down.md) |
| outside-9 | Fixed: [`--keep 010` kept eight backups](bugs/cli-octal-numbers.md) |
| outside-10 | Fixed: [A consumer that asked for a reply got none](bugs/feed-no-reply-when-asked.md) |
| outside-12 | Fixed: [json and base64 took other inputs than in PostgreSQL](bugs/sql-json-and-base64-input.md) |
| pool-1 | Fixed: [A cursor on a standby read its old snapshot through a newer schema](bugs/standby-cursor-through-a-newer-schema.md) |
| pool-2 | Fixed: [A VOLATILE function on a standby missed acknowledged commits](bugs/standby-volatile-function-saw-one-state.md) |
| query-1 | Fixed: [`to_timestamp` dropped a digit after quoted text](bugs/sql-template-eats-a-digit.md) |
| query-3 | Fixed: [`VALUES (t.*)` in a query gave one record](bugs/sql-star-in-values.md) |
| query-4 | Fixed: [Two outputs of one column became one key of grouping sets](bugs/sql-outputs-as-grouping-keys.md) |
| query-5 | Fixed: [A user's overload of to_json or concat was never called](bugs/sql-overload-of-to-json-never-called.md); [Built-in aggregates hid a user's overloads](bugs/sql-overloads-of-aggregates.md) |
| query-6 | Fixed: [A whole row with two columns of one name failed with 42702](bugs/sql-whole-row-with-equal-names.md) |
| query-7 | Fixed: [`to_timestamp` ignored the precision of FF1 to FF5, and a lone TZM](bugs/sql-template-precision.md) |
| query-8 | Fixed: [A backslash did not escape a quote in a template](bugs/sql-template-backslash.md) |
| query-9 | Fixed: [The last digit of a numeric square root could be too high](bugs/sql-square-root-rounded-twice.md) |
| query-10 | Fixed: [A time zone in POSIX form lost its abbreviation](bugs/sql-posix-zone-abbreviation.md) |
| query-11 | Fixed: [Two missing features were reported as mistakes](bugs/sql-missing-features-called-mistakes.md) |
| query-12 | Fixed: [A variable escaped its domain, and a time had a day](bugs/sql-values-that-a-type-lacks.md) |
| recheck-1, recheck-3 | Fixed: [A parameter lost its domain's check, scale and length](bugs/sql-parameter-lost-its-domain.md) |
| recheck-2 | Fixed: [After the upgrade, an index on a mended expression missed rows](bugs/repair-expression-changed-its-value.md) |
| recheck-4 | Fixed: [A parameter lost its domain's check, scale and length](bugs/sql-parameter-lost-its-domain.md); [The fields of rows and polymorphic results lost their domains](bugs/sql-domains-of-fields.md) |
| retention-3 | Fixed: [Nodes of 0.3.0 and 0.4.0 neither refused each other nor worked together](bugs/io-versions-did-not-refuse-each-other.md) |
| retention-1 | Fixed: [Last week's plan made expiry remove the base of the backup that it kept](bugs/backup-last-weeks-plan.md) |
| retention-2 | Fixed: [An old disk outvoted a newer backup, and a restore gave the abandoned history](bugs/backup-old-disk-of-another-history.md) |
| retention-4 | Fixed: [`--until` refused the time that was printed for a backup](bugs/backup-until-refused-the-printed-time.md) |
| retention-5 | Fixed: [Last week's label on one server stopped incremental backups and expiry](bugs/backup-last-weeks-label.md) |
| election-1 | Fixed: [An empty directory overruled a proof of age](bugs/log-empty-directory-overruled-a-proof.md) |
| orders-15 | Fixed: [Shards moved to stores that the primary could not reach](bugs/orders-stores-out-of-the-primarys-reach.md) |
| slots-8 | Fixed: [A dismissed newcomer that came back with an empty directory was not listed](bugs/orders-machine-of-a-dismissed-newcomer.md) |
| election-3 | Fixed: [Copies from before the first primary served an empty database](bugs/log-copies-from-before-the-first-primary.md) |
| upgrade-6 | Fixed: [An upgrade on a full log left no primary](bugs/repair-upgrade-on-a-full-log.md) |
| upgrade-7 | Fixed: [After the upgrade, old rows broke a CHECK that counted as valid](bugs/repair-old-rows-break-a-check.md) |
| migrations-8 | Fixed: [New rights counted for old definitions](bugs/security-new-rights-on-old-definitions.md) |
| locks-7 | Fixed: [LOCK IN EXCLUSIVE MODE let new children in](bugs/txn-exclusive-lock-and-new-children.md) |
| known-26 | Fixed: [Our TLS records broke three rules of RFC 8446](bugs/security-tls-records-and-the-rfc.md) |
| known-52 | Fixed: [One request that closed hundreds of cycles had hundreds of victims](bugs/txn-many-victims.md) |
| rows-1, rows-10 | Fixed: [A row variable's field became NULL beside a migration](bugs/sql-held-field-became-null.md) |
| rows-2 | Fixed: [A dump with a polymorphic call in a table did not restore](bugs/sql-polymorphic-calls-in-dumps.md) |
| rows-4 | Fixed: [A partition's row did not convert to its table's type](bugs/sql-row-of-a-partition.md) |
| rows-5 | Fixed: [ALTER TABLE computed a function without EXECUTE](bugs/security-alter-table-without-execute.md) |
| rows-8 | Fixed: [IS DISTINCT FROM was true for equal rows with two stars](bugs/sql-distinct-rows-with-stars.md) |
| rows-12 | Fixed: [An old view over a function's renamed column did not restore](bugs/sql-sole-column-renamed.md) |
| cascades-0, cascades-7 | Fixed: [Pending checks, cascades and triggers did not spill](bugs/sql-pending-work-did-not-spill.md) |
| cascades-1, cascades-2 | Fixed: [A cascade could not move a row to another partition](bugs/sql-cascade-across-partitions.md) |
| cascades-3 | Fixed: [A STABLE trigger function took a snapshot for each query](bugs/sql-stable-trigger-snapshots.md) |
| cascades-5 | Fixed: [A write by key reached rows that were newer than its statement](bugs/sql-write-by-key-after-its-function.md) |
| cascades-8 | Fixed: [Cascades differed from 64 rows on](bugs/sql-cascades-of-many-rows.md) |
| cascades-9 | Fixed: [A session kept an advisory lock that it had been refused](bugs/gate-refused-advisory-lock.md) |
| rows-3 | Fixed: [ADD COLUMN broke triggers and checks that compare `ROW(t.*)`](bugs/sql-stored-stars-in-comparisons.md) |
| rows-6, rows-7 | Fixed: [An overload blocked migrations, and an index hid one on a domain](bugs/sql-overloads-and-old-indexes.md). Open in part: "an index on a function that calls an overload" |
| rows-9 | Fixed: [Window functions and FULL JOIN USING lost a domain](bugs/sql-domains-of-windows-and-full-joins.md); [An array's element lost its domain](bugs/sql-domain-of-an-element.md). Open in part: "a stored array of a domain" |
| rows-11 | Fixed: [UPDATE checked the domains of columns that it did not set](bugs/sql-domains-of-untouched-columns.md) |
| rows-13 | Fixed: [Rows of 0.3.0 could not be deleted](bugs/sql-old-keys-that-break-a-domain.md); [An index took a polymorphic key that breaks its domain](bugs/sql-new-keys-that-break-a-domain.md). Open in part: "old keys under a domain that calls a function" |
| rows-14 | Fixed: [A restored view read another field of the same name](bugs/sql-more-printed-fields.md) |
| rows-15 | Fixed: [A query failed for a built-in name that no row needed](bugs/sql-names-that-we-lack.md). Open in part: "an unknown function that no row needs" |
| known-54 | Fixed: [An UPDATE of a key kept the row while it waited for a child](bugs/txn-key-change-kept-its-row.md). Open in part: "a key that waits" |
| known-55 | Fixed: [A join hashed a side that could not spill](bugs/sql-hash-of-the-other-side.md). Open in part, no test |
| known-60 | Fixed: [Beyond 32,768 shared rows, other rows were blocked](bugs/txn-many-shared-rows.md). Open while memory is short, no test |
| known-37, known-38 | Fixed: [The monitoring port named a blocker's table and application](bugs/security-monitoring-port-showed-names.md); [A client beyond loopback could decline TLS](bugs/security-clients-declined-tls.md). The port has no login, and nothing is encrypted at rest |
| streams-1, streams-2 | Fixed: [BEGIN and DISCARD ALL timed out at the turnstile](bugs/waits-begin-failed-at-the-turnstile.md) |
| streams-3 | Fixed: [A crash let in the consumer of an abandoned history](bugs/feed-old-copy-and-a-crash.md) |
| streams-4 | Fixed: [A stored value stopped a binary consumer for good](bugs/feed-value-stopped-a-binary-consumer.md) |
| streams-5 | Fixed: [A second bulk commit disconnected a listener that had read everything](bugs/wire-second-bulk-commit.md) |
| streams-6 | Fixed: [pg_type had a name twice](bugs/wire-type-name-twice.md) |
| streams-7 | Fixed: [A reused name of a publication hid a write](bugs/feed-omission-under-a-reused-name.md) |
| defaults-1 to defaults-4 | Fixed: [A client beyond loopback could decline TLS](bugs/security-clients-declined-tls.md); [The monitoring port named a blocker's table and application](bugs/security-monitoring-port-showed-names.md); [asyncpg reported a wrong password as a lack of TLS](bugs/security-wrong-password-taken-for-no-tls.md) |
| archive-2, archive-7 | Fixed: [The archive's records of directories got lost, or came back](bugs/backup-lost-records-of-directories.md) |
| archive-4 | Fixed: [The log gave its spares to another program that filled the disk](bugs/log-spares-given-to-another-program.md) |
| shares-1 | Fixed: [A standby's old snapshot unmasked a view behind a SECURITY DEFINER function](bugs/security-old-definitions-behind-a-definer.md) |
| shares-2 | Fixed: [FOR KEY SHARE returned a row that it did not hold](bugs/txn-key-share-beside-a-dropped-foreign-key.md) |
| shares-3 | Fixed: [A waiting LOCK IN EXCLUSIVE MODE made a payment fail](bugs/txn-exclusive-lock-deadlocks-a-payment.md) |
| archive-1 | Fixed: [Expiry removed the log of backups on a disk that was not mounted](bugs/backup-log-of-an-unmounted-disk.md); [Expiry removed the log of backups that it could not see](bugs/backup-log-of-a-moved-backup.md). Open: "a copy that no command has seen" |
| archive-5 | Fixed: [The repair of the archive overlooked a file behind a short second copy](bugs/backup-lost-file-behind-a-second-copy.md); [The repair of the archive left log with too few copies](bugs/backup-repair-left-the-archive-thin.md) |
| shares-4 | Fixed: [Beyond 32,768 holds, ROLLBACK TO did not free a row](bugs/txn-savepoint-among-many-holds.md) |
| fitness-1 | Fixed: [Page stores that restarted deposed a sound primary](bugs/log-restarted-stores-deposed-the-primary.md) |
| fitness-2 | Fixed: [A store that returned from a partition copied its shards anew](bugs/orders-returning-store-copied-anew.md) |
| fitness-3 | Fixed: [A candidate outran an etcd that was starting](bugs/log-candidate-outran-etcd.md). Without etcd only a random delay keeps candidates apart, so "two elections after a power cut" may still fail |
| election-2 | Fixed: [A power cut with one damaged control file needed the operator](bugs/log-damaged-control-file-and-a-power-cut.md) |
| election-4 | Fixed: [A running primary never made way for a copy that was vouched for](bugs/log-primary-beside-a-trusted-copy.md) |
| election-5 | Fixed: [A power cut after a second restore needed the operator](bugs/log-power-cut-after-a-second-restore.md). Open in part, since a wider fix could lose data: "power cut after a second restore" |
| election-6 | Fixed: [Old copies that had met the running primary were elected](bugs/log-old-copies-that-met-the-primary.md) |
| owners-1 | Fixed: [After the upgrade, a former writer could become a superuser](bugs/rights-upgraded-writer-became-a-superuser.md); [What a writer had defined under 0.3.0 ran with the administrator's rights](bugs/rights-definitions-of-unknown-authors.md) |
| owners-2 | Fixed: [After the upgrade, a REVOKE left the rights in place](bugs/rights-upgrade-outlasted-a-revoke.md) |
| owners-3 | Fixed: [After the upgrade, the administrator could not refresh its own view](bugs/rights-upgrade-took-the-administrators-tables.md) |
| owners-4 | Fixed: [`tableoid` was NULL in WHERE](bugs/sql-tableoid-was-null-in-where.md) |
| owners-5 | Fixed: [A cascade lent the child's owner's rights to the caller's table](bugs/rights-cascade-lent-the-owners-rights.md) |
| owners-6 | Fixed: [Cascades that PostgreSQL allows got 42501](bugs/rights-cascade-refused-what-was-not-planted.md) |
| owners-7 | Fixed: [A view that quoted a name in a closed schema could not be read](bugs/rights-view-named-a-closed-schema.md) |
| binding-1 | Fixed: [A caller's function ran with a definer's rights](bugs/rights-replacement-in-a-lone-expression.md) |
| binding-2 | Fixed: [A polymorphic namesake beat the built-in function](bugs/sql-polymorphic-namesake.md) |
| slots-1 | Fixed: [A generated column in a partition's key shifted a subscriber's values](bugs/feed-generated-key-shifted-values.md) |
| slots-2 | Fixed: [A publication that one transaction made anew, or that DROP OWNED dropped, left a silent hole](bugs/feed-hole-within-a-migration.md) |
| slots-3 | Fixed: [A subscriber that moved to a new publication lost its backlog in silence](bugs/feed-backlog-older-than-its-publication.md); [An old slot skipped writes that no publication had, in silence](bugs/feed-backlog-that-nothing-published.md) |
| slots-5 | Fixed: [`--accept-loss` deleted the sound long rows of a leaf](bugs/repair-deleted-sound-long-rows.md); [`--accept-loss` could keep half of an UPDATE of a row that 0.3.0 had written](bugs/repair-mixed-row-of-an-earlier-release.md). Open in part: "a mix that 0.3.0 has left" |
| slots-6 | Fixed: [After the upgrade, an index on a mended expression missed rows](bugs/repair-expression-changed-its-value.md) |
| slots-7 | Fixed: [A generated column in a primary key stopped a PostgreSQL subscriber](bugs/feed-generated-key-stopped-a-subscriber.md) |
| rights-1 | Fixed: [REFRESH called a function that was made later, and its owner became a superuser](bugs/rights-refresh-called-a-later-function.md) |
| rights-2 | Fixed: [A basic user's materialized view ran as the administrator](bugs/rights-view-of-a-basic-user.md) |
| rights-3 | Fixed: [A cascade ran the child's expressions as the session's role](bugs/rights-cascade-ran-as-the-caller.md) |
| rights-4 | Fixed: ["No partition found" showed columns that the role could not read](bugs/rights-partition-key-in-an-error.md) |
| rights-5 | Fixed: [CREATE AGGREGATE reached a function in a schema without USAGE](bugs/rights-schema-without-usage.md); [Some statements spared a right](bugs/security-detours-around-rights.md) |
| rights-6 | Fixed: [The audit log left out the grantee of a long GRANT](bugs/rights-audit-cut-a-long-grant.md); [The audit log cut a long refusal](bugs/rights-audit-cut-a-long-refusal.md) |
| rights-7 | Fixed: [A refused SET ROLE was logged as if the session had that role](bugs/rights-audit-named-a-refused-role.md) |
| schema-1 | Fixed: [A restored view called another function](bugs/sql-restored-view-calls-another-function.md). A restored view calls a later overload of a polymorphic function, as it does in PostgreSQL |
| schema-2 | Fixed: [After ADD COLUMN, a dump with a grouped view could not be restored](bugs/sql-grouped-view-cannot-be-restored.md) |
| schema-3 | Fixed: [ALTER TABLE ONLY disabled a trigger in the partitions too](bugs/sql-only-disables-partition-triggers.md) |
| schema-4 | Fixed: [A built-in function won although the search path put pg_catalog last](bugs/sql-builtin-wins-over-the-search-path.md); [Built-in aggregates hid a user's overloads](bugs/sql-overloads-of-aggregates.md) |
| schema-5 | Fixed: [A prepared statement's enum label changed its meaning after RENAME VALUE](bugs/sql-prepared-enum-label.md) |
| wire-1 | Fixed: [A parameter lost its domain's check, scale and length](bugs/sql-parameter-lost-its-domain.md); [The fields of rows and polymorphic results lost their domains](bugs/sql-domains-of-fields.md) |
| wire-2 | Fixed: [JDBC's CallableStatement could not read a result or an OUT parameter](bugs/sql-void-parameters-of-jdbc.md) |
| wire-3 | Fixed: [Under load a cancelled write committed](bugs/waits-cancel-at-the-turnstile.md) |
| wire-8 | Fixed: [A long error was cut in the middle of a character](bugs/sql-error-cut-in-a-character.md) |
| [The isolation specs](isolation-specs.md) | Fixed: [Readers saw a partition while DETACH CONCURRENTLY waited](bugs/sql-partition-that-is-being-detached.md) |
| known-1 | Fixed: [An old record in etcd confirmed former keepers](bugs/log-old-record-confirmed-former-keepers.md). Open if nothing remembers: "whole copy of former keepers" |
| known-2 | Fixed: [A disk that was full for a moment could cost a slot](bugs/feed-full-disk-cost-a-slot.md) |
| known-3 | [No bug](bugs/store-last-copy-retired.md) by itself |
| known-4, known-5 | Fixed: [A change whose redo does not apply is lost with the last cache that has its page](bugs/repair-bad-redo-outlasts-the-caches.md), but only for one flipped bit, or damage well within the change. Otherwise open: "bad redo that outlasts the caches", "an old definition without proof" |
| known-6 | Fixed: [After an upgrade, a spoiled index answered until the check reached it](bugs/repair-index-before-its-check.md) |
| known-7 | Fixed: [A primary that was resumed from a snapshot could draw a random key again](bugs/sql-random-key-drawn-again.md) |
| known-9, known-10 | The first is [no bug](bugs/txn-alter-that-draws.md): PostgreSQL repeats the same numbers. The second has no fix, since the original was not stored |
| known-13 | Fixed: [A slot went on after a restore or a repair as if nothing were missing](bugs/feed-slot-outlived-restore-or-repair.md); [A slot went on after an old copy was put back, or a page was taken without proof](bugs/feed-slot-outlived-an-old-copy.md) |
| known-27 | Open: "no security barrier" |
| known-28 | Fixed: [A BEFORE trigger of a cascade ran as the session's role](bugs/rights-cascade-before-trigger.md) |
| known-29 | Fixed: [A new user read every table, and a writer could drop any](bugs/rights-new-user-read-everything.md) |
| known-39 | Open: "lagging store on a narrow link" |
| known-40 | Open: "link that narrows under load" |
| known-41 | Open, no test: the lease lapses for moments on a narrow link |
| known-42 | Fixed: [Under a cache of 1 MiB, a CREATE INDEX beside many clients takes up to a minute or more](bugs/txn-slow-rounds.md). Open in part, no test: its scan and load |
| known-43 | Fixed: [A writer with one snapshot walks a leaf's history for each row](bugs/txn-snapshot-writers-walk-history.md). Open in part, no test: writes in random order |
| known-48 | Open: "old tables of idle sessions" |
| known-49 to known-51 | Fixed: [Payments paused for a build that reports had starved, or that bulk changes had put behind](bugs/txn-starved-build-pauses-payments.md). The others are open, with no attempt and no test: waits behind a throttled log and a dead store |
| known-57 | Open: "release without a proof" |
| known-58 | Fixed: [A primary that crawled could stay for an hour if its standby had crawled too](bugs/failover-standby-that-has-crawled.md). Open in part, no test: a standby that has crawled three times |
| known-71, known-72 | [Not reproduced](suspected-losses.md) |
| known-73 to known-82 | Open and unexplained, no test: late payments, a crawling primary that stayed, a `status` that stayed Degraded, slow scans and commits, two hung loads, a backup server that ended at its start, and a late memory node under TLS. [Two of them repeat](reruns-of-unexplained-runs.md) |
| known-83 | Fixed: [The simulation's operator vouched too readily](bugs/simulation-operator-vouched-too-readily.md) |
| known-99 to known-108 | No bug: [figures of speed](figures-of-0.3.0.md#where-it-is-slower-than-we-aim-at) that break no promise |
| known-47 | No bug: keepers refuse such redo, as `BadInput.IsRefusedWithAReasonAndChangesNothing` shows |
| locks-8 | No bug: a row that has moved to another partition has left the key that the UPDATE names. PostgreSQL's retry after its `40001` changes no row either |
| locks-9 | No bug: which changed rows a FOR UPDATE loop meets again depends, in PostgreSQL, on how far it has fetched ahead |
| known-30 to known-36 | Fixed: [A session that had outlived its password could set another](bugs/security-session-outlived-its-password.md). Open: ["a node that remembers no keepers"](bugs/security-node-without-memory-believed-a-liar.md), ["users of a forged backup"](bugs/security-users-of-a-forged-backup.md). known-31 is no bug, since `GuessLimiter` slows wrong passwords down. known-32 to known-34 take new features |
| known-53 | Fixed: [The order of a queue alone made a deadlock](bugs/txn-cycle-of-queue-order.md) |
| known-14, known-15, known-17 to known-24 | Some are fixed, and [each of the others has its verdict](differences-that-stay.md). Of known-24, DROP OWNED follows PostgreSQL's manual, and Z5 demands that a lost membership counts at once |
| known-59, known-61, known-64 to known-66, known-69, known-70 | Fixed: [ALTER TYPE with a volatile USING held the table from the start](bugs/schema-volatile-using-held-the-table.md). Open, no test: Django's suites, blind spots of `status`, a warm successor's reads, and a login that timed out. By its code, known-66 looks fixed |
| known-63, known-67, known-68 | [The first repeats, the second does not](bugs/limits-that-were-narrowed.md). The third is [fixed but for a race](bugs/txn-fold-beside-a-serializable-reader.md), which has no test |
| known-85 to known-98 | [Most of these tests are strict again](strict-judges.md). Those of known-93 to known-95 are not |
| cascades-4, cascades-6 | Fixed: [A STABLE function got 40001 beside a new index](bugs/sql-stable-function-beside-a-new-index.md); [A child got 40001 when its parent got another primary key](bugs/txn-parent-with-another-primary-key.md) |
| archive-3, archive-6 | Fixed: [The repair of the archive left log with too few copies](bugs/backup-repair-left-the-archive-thin.md) |
| shares-5 | Fixed: [A trigger could not save children from a cascade](bugs/sql-trigger-before-a-cascade.md) |
| fitness-4 | Fixed: [Copies of directories that had never run passed for new, or for strangers](bugs/log-copies-that-never-ran.md) |
| [Two schedules](bugs/simulation-two-schedules.md) | Fixed, and both tests are strict again |
| Short chaos runs | Open and unexplained, no test: in one run of the whole suite, two new clusters changed their primary before any fault, which fits fitness-3, and a third counted no remote reads. Their logs were not kept. A switchover with a full catalog also timed out, and that test now runs apart from the load |
| members-1 | Fixed: [Without etcd, a candidate beside one restarted keeper could wait for ever](bugs/log-endless-wait-for-etcd.md) |
| members-2 | Fixed: [Two replaced keepers that booted again made the database nodes depose each other](bugs/log-former-keepers-made-a-vacancy.md) |
| members-3 | Fixed: [A keeper that thawed counted as the operator's word, and commits were given up](bugs/log-frozen-keeper-counted-as-the-word.md) |
| members-4 | Fixed: [A keeper on the directory of its earlier term was said to be catching up for ever](bugs/log-retired-directory-was-not-named.md) |
| members-5 | Fixed: [A deposed primary went on with an old copy that had the operator's word](bugs/log-thawed-primary-beside-a-trusted-copy.md) |
| members-6 | Fixed: [`status` said Healthy while a member of etcd was dead](bugs/status-dead-member-of-etcd.md) |
| members-7 | Fixed: [A new store never got its shards beside a lost one that was back, but cut off](bugs/store-awaited-one-undid-moves.md) |
| drivers-1 | Fixed: [An outage refused PgBouncer's DISCARD ALL, and the next client's rows vanished](bugs/clients-refused-discard-all.md) |
| drivers-2, drivers-4 | Fixed: [A COMMIT that got `53000` had sent its NOTIFY](bugs/notify-refused-but-delivered.md) |
| drivers-3 | Fixed: [A new listener neither read a commit nor heard of it](bugs/notify-new-listener-missed-a-commit.md) |
| drivers-5 | Fixed: [Temporary tables of one name excluded each other across sessions](bugs/schema-temporary-names-excluded-each-other.md) |
| drivers-7 | Fixed: [`UNLISTEN *; LISTEN jobs` in one transaction lost notifications](bugs/notify-renewal-lost-notifications.md) |
| drivers-8 | Fixed: [A PREPARE that got `53000` existed](bugs/clients-refused-prepare.md) |
| failing-1, failing-2, failing-9 | Fixed: [The repair of the archive left log with too few copies](bugs/backup-repair-left-the-archive-thin.md); [The only keeper did not make its files again](bugs/backup-only-keepers-files-not-repaired.md) |
| failing-3 | Fixed: [A restored slot of 0.3.0 outlived the death of the first primary](bugs/feed-restored-slot-and-a-late-kill.md) |
| failing-4 | Fixed: [A restore took damage for the end of the archive](bugs/backup-damage-taken-for-the-end.md) |
| failing-5 | Fixed: [After the upgrade, old rows broke a valid CHECK with `to_date` or `to_timestamp`](bugs/repair-to-date-was-not-in-doubt.md) |
| failing-7 | Fixed: [Expiry failed where no empty file fitted](bugs/backup-expiry-without-room-for-a-mark.md) |
| failing-8 | Fixed: [A command died of its own progress line](bugs/backup-output-on-a-full-disk.md) |
| drivers-6 | Fixed: [Who had waited for a lock missed the holder's commit in its next transaction](bugs/txn-lock-as-a-barrier.md). The rest by [the snapshot floor](snapshot-floor.md) |
| failing-6, failing-10 | Fixed: [A backup that was named by a link lost its base or its log](bugs/backup-named-by-a-link.md). Open, no test: a link out of a backup server's directory |
| turns-1 to turns-5 | Fixed: [A STABLE function lost a partition in mid-statement](bugs/sql-stable-function-lost-a-partition.md); [TRUNCATE left rows that its transaction still saw](bugs/sql-truncate-beside-a-leaving-partition.md); [A child that was renumbered before its cascade counted as an orphan](bugs/sql-child-renumbered-before-its-cascade.md); [A cascade to a temporary table took the snapshot before LOCK](bugs/sql-snapshot-before-lock.md); [An upsert failed over a key that it did not need](bugs/sql-upsert-computed-an-unused-key.md) |
| definitions-1 to definitions-8 | Fixed: [An unchecked element counted as being of its domain](bugs/sql-unchecked-elements.md); [ADD COLUMN broke a table with a stored cast of a ROW](bugs/sql-stored-row-was-too-short.md); [A column captured the name of a whole row](bugs/sql-column-captured-a-whole-row.md); [After ALTER TYPE, EXTRACT read the old type](bugs/sql-extract-kept-the-old-type.md); [Expired values held up the upgrade](bugs/repair-expired-values-held-up-the-upgrade.md). Open: "an old check that cannot be judged", "a label renamed after RETURN NEXT" |
| seats-1 to seats-3 | [The first is fixed](bugs/log-damaged-control-file-and-a-power-cut.md), and [the fix that brought the others is undone](bugs/log-power-cut-after-a-second-restore.md) |
| forced-1 to forced-7 | Fixed: [A change whose redo does not apply is lost with the last cache that has its page](bugs/repair-bad-redo-outlasts-the-caches.md); [The audit log cut a long refusal](bugs/rights-audit-cut-a-long-refusal.md); [A PREPARE that got `53000` existed](bugs/clients-refused-prepare.md); [A session that had outlived its password could set another](bugs/security-session-outlived-its-password.md); [ALTER TYPE with a volatile USING held the table from the start](bugs/schema-volatile-using-held-the-table.md). Open, no test: a refused DEALLOCATE of a statement of the protocol |
| Reads on a standby | Not reproduced: in each of two recorded runs, one read under READ COMMITTED got `40001` |
| releases-1 to releases-4 | Fixed: [a new keeper's mark](bugs/backup-new-archive-over-old-log.md), [a spoiled index](bugs/repair-index-spoiled-by-a-trigger.md), [emptied files](bugs/backup-damage-after-a-restart.md). Open: "dumps of stored rows", "an old index on a date's field of a time" |
| migrations-1 to migrations-4 | Fixed: [two bugs with names of functions](bugs/sql-names-of-functions.md). Open: "a view of whole rows", "a renamed regtype", and two differences without a test |
| A crowd | Open and unexplained: beside a compilation on all cores, one payment of `test/operations/test_crowds.py` got `53200` |
| copies-1 to copies-6 | Fixed: [A restore took a damaged first file of a timeline for the end](bugs/backup-damage-after-a-restart.md); [A new archive claimed to know the backups of 0.3.0](bugs/backup-new-archive-over-old-log.md); [A new archive missed backups that had expired](bugs/backup-expired-backups-in-a-new-archive.md); [A copied tombstone freed the log of an absent copy](bugs/backup-copied-tombstone.md); [One `--forget` freed every absent copy](bugs/backup-forgetting-one-copy.md). [Copies at one mount point](bugs/backup-copies-at-one-mount-point.md) are told apart on local disks |
| seats-4 to seats-6 | Fixed: [A keeper that showed an epoch without its log hid that the epoch was lost](bugs/log-epoch-shown-without-its-log.md). So is [an old copy that has met the primary](bugs/log-old-copy-met-the-primary.md) |
| stored-1 to stored-13 | Fixed: [Stored rows changed their meaning with their table's columns](bugs/sql-stored-rows-after-a-change-of-type.md); [An array of a domain lost the name of its OUT parameter](bugs/sql-array-output-lost-its-name.md). Open, with no attempt: ["stale keys of a whole row"](bugs/sql-stale-keys-of-a-whole-row.md), and [four of six more](bugs/sql-open-after-the-fixes-to-stored-rows.md) |

## What the latest recorded check covered

It ran on 4dbd55f8 with three members of etcd: 184 faults, 329,613 commits and 479,439 reads, with no loss or wrong answer. It judged 97 promises, many only in part.
It did not judge those that need a quiet machine or far more load (W11, B3, B6, C4, C5, N4, Q11), those whose case its loads do not bring about (I9, I14, H7 to H11, V1, M3 to M5, O5, S6, S7),
nor most of those on backups, upgrades, the library and security. Other tests tried backups, drivers and the library.

A narrower check ran on 9671624d, with the load and checker of the test of 0.3.0: 194 faults, 307,586 commits and 313,785 reads, with no loss or wrong answer.
Single directed cases there tried H7 to H10, V1, M3, M4, B3 and C4, and parts of I9, H11, C5, O5, S6, S7 and N4. No recorded check has run on later code.

## The reported cases on 9671624d

Of 291, 283 pass unchanged. One shows the open part of outside-2. Six, of log-1, outside-1 and outside-8, now need the operator's confirmed `--trust-disk`, and pass with that step added.
One of clients-1 gets `55000` while it still reads, where it allows that only when it resumes.
