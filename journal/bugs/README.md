# Bugs

One file for each bug that has been fixed since `8dac77e`: how it showed, its cause, the fix, the tests and the cost. A number is
the one that the bug got in the review of that commit. Those without one were found later. The bugs that are still open are
among the [known issues](../../docs/known-issues.md).

## The log and the orders

| Bug | What went wrong |
|---|---|
| log 1 | [`replace-storage` answered with an old order, and said that a voter's directory may be deleted](log-01-old-order-reported.md) |
| log 2 | [Six hours of failing takeovers ruined the cluster](log-02-history-overflow.md) |
|  | [A takeover that a lowered `--log-limit` held up did not say so](log-lowered-limit.md) |
| log 4 | [A dead keeper's last report counted as room](log-04-dead-keeper-counted-as-room.md) |
| log 5 | [One DELETE deposed the primary, or stopped the log for good, on a slow link](log-05-large-group-on-a-slow-link.md) |
| log 6 | [A primary that reached only a minority was never replaced](log-06-primary-with-a-minority.md) |
| log 6b | [Nobody could lead if one keeper was down and the other two could not reach each other](log-06b-keepers-apart.md) |
| log 7 | [A standby never learnt that a removed keeper had come back, and in the end could not take over](log-07-standby-missed-a-return.md) |
| log 8 | [While etcd was down, busy clients deposed a healthy primary](log-08-busy-clients-deposed-the-primary.md) |
| log 9 | [When the keepers' disks hung, commits filled the cache, and reads failed](log-09-hung-disks-stopped-reads.md) |
| log 10 | [A standby that reached one keeper of three passed for one that could lead](log-10-standby-with-a-minority.md) |
| log 11 | [`status` said Healthy while the primary was cut off from the page stores, or the log was full](log-11-status-blind.md) |
| log 12 | [Nodes without a log lost the keepers once all of those had been replaced](log-12-stores-lost-the-keepers.md) |
|  | [Reads waited while a large commit crossed a slow link](log-reads-on-a-slow-link.md) |
|  | [`status` said Healthy while a flapping link stopped payments](status-flapping-link.md) |
|  | [On a link of 12 Mbit/s or less, an UPDATE of 2 MB deposed the primary](log-floor-on-a-very-narrow-link.md) |
|  | [A keeper halted when it ran out of descriptors](log-out-of-descriptors.md) |
|  | [Commits were given room that the keepers' disks lacked, and full disks deposed the primary every second](log-room-that-the-disks-lack.md) |
|  | [A keeper that was catching up outvoted one whose disk was full](log-room-of-a-keeper-behind.md) |
|  | [Two requests that raced could be granted log for which no keeper had a file](log-grant-beyond-the-files.md) |
|  | [Spare room was granted although no keeper had a file for it](log-spare-room-beyond-the-files.md) |
|  | [A keeper whose disk hung counted as room, and kept a standby away](log-hung-keeper-counted-on.md) |
|  | [A candidate that could not win deposed a working primary again and again](log-candidate-that-cannot-win.md) |
|  | [`status` said Healthy of nodes that it had not asked](status-nodes-that-etcd-has-forgotten.md) |
|  | [`status` said Healthy of a standby that could not have taken over](status-standby-stuck-in-a-takeover.md) |
|  | [A drain by address said "may be deleted" although an older primary could not keep the store out](log-drain-by-address-under-an-older-primary.md) |
|  | [A keeper took a commit that only just fitted for too large](log-groups-judged-together.md) |
|  | [`replace-storage` of the only keeper never ended if there was one more store](log-only-keeper-beside-one-store.md) |
|  | [With a round trip of 0.2 s to the keepers, a primary served but no standby ever took over](log-no-takeover-on-a-long-link.md) |
|  | [`--trust-disk` did not count while etcd's first member was down](log-first-member-of-etcd-down.md) |
|  | [Former keepers elected a primary although etcd knew better](log-former-keepers-beside-a-sound-etcd.md) |
|  | [A primary of former keepers went on after the present ones were back](log-fork-went-on.md) |
|  | [Old copies of most keepers elected a primary without a word](log-old-copies-elected.md) |
|  | [An old record in etcd confirmed former keepers](log-old-record-confirmed-former-keepers.md) |
|  | [`--trust-disk` counted a second time](log-trust-disk-counted-twice.md) |
|  | [An abort that could never end was accepted](orders-abort-without-end.md) |
|  | [A newcomer was said to have left while it got its vote, and came back under a new primary](orders-dismissal-was-no-order.md) |
|  | [A power cut with one damaged control file needs the operator](log-damaged-control-file-and-a-power-cut.md) |
|  | [An empty directory overruled a proof of age](log-empty-directory-overruled-a-proof.md) |
|  | [Old copies that had met the running primary were elected](log-old-copies-that-met-the-primary.md) |
|  | [A power cut after a second restore needed the operator](log-power-cut-after-a-second-restore.md) |
|  | [A running primary never made way for a copy that was vouched for](log-primary-beside-a-trusted-copy.md) |
|  | [Six finds in the elections after outages](log-six-finds-in-elections.md) |
|  | [A full disk stopped a keeper whose files had been copied with holes](log-copy-with-holes.md) |
|  | [0.3.0 served directories that 0.4.0 had used](log-earlier-version-on-upgraded-directories.md) |
|  | [A full btrfs stopped the keepers](log-full-btrfs.md) |
|  | [Log that was kept for a dead keeper took the room of the pages](log-kept-for-a-dead-keeper.md) |
|  | [Two lost holders were not replaced if the log had filled the keepers' disks](log-spare-room-on-full-disks.md) |
|  | [A candidate outran an etcd that was starting](log-candidate-outran-etcd.md) |
|  | [Copies from before the first primary served an empty database](log-copies-from-before-the-first-primary.md) |
|  | [A standby could forget its proof that the keepers are old](log-standby-forgot-its-proof.md) |
|  | [A switchover went to a standby that could not be elected](log-standby-that-cannot-win.md) |
|  | [A standby that reached no page store was handed the lead](log-standby-without-page-stores.md) |
|  | [A primary whose log writer alone was starved stayed](log-starved-writer.md) |
|  | [A lost store's copies were given to a store that could not write](orders-copies-for-a-stalled-store.md) |
|  | [The first page store could not join while a keeper was down](orders-first-store-beside-a-dead-keeper.md) |
|  | [A dismissed newcomer that came back with an empty directory was not listed](orders-machine-of-a-dismissed-newcomer.md) |
|  | [Shards moved to stores that the primary could not reach](orders-stores-out-of-the-primarys-reach.md) |
|  | [`status` said Healthy once commits had been slow for five minutes](status-slow-for-over-five-minutes.md) |
|  | [The log gave its spares to another program that filled the disk](log-spares-given-to-another-program.md) |
|  | [Page stores that restarted deposed a sound primary](log-restarted-stores-deposed-the-primary.md) |
|  | [A store that returned from a partition copied its shards anew](orders-returning-store-copied-anew.md) |
|  | [Without etcd, a candidate beside one restarted keeper could wait for ever](log-endless-wait-for-etcd.md) |
|  | [Copies of directories that had never run passed for new, or for strangers](log-copies-that-never-ran.md) |
|  | [Two replaced keepers that booted again made the database nodes depose each other](log-former-keepers-made-a-vacancy.md) |
|  | [A keeper that thawed counted as the operator's word, and commits were given up](log-frozen-keeper-counted-as-the-word.md) |
|  | [A keeper could miss a resignation, and the successor waited out the lease](log-resignation-lost.md) |
|  | [A keeper on the directory of its earlier term was said to be catching up for ever](log-retired-directory-was-not-named.md) |
|  | [A deposed primary went on with an old copy that had the operator's word](log-thawed-primary-beside-a-trusted-copy.md) |
|  | [After a power cut without etcd, a second primary could depose the first at once](log-two-elections-after-a-power-cut.md) |
|  | [`status` said Healthy while a member of etcd was dead](status-dead-member-of-etcd.md) |
|  | [A keeper that showed an epoch without its log hid that the epoch was lost](log-epoch-shown-without-its-log.md) |
|  | [An old copy that had met the primary hid a lost epoch](log-old-copy-met-the-primary.md) |

## Damaged and old disks

| Bug | What went wrong |
|---|---|
| disks 1 | [One lost write brought back a transaction that had never committed](disks-01-lost-write-after-a-cut.md) |
| disks 2 | [Damage in the primary's temporary files gave wrong answers, was committed, or killed the primary](disks-02-temporary-files-unchecked.md) |
| disks 3 | [With five keepers, damage in log that never committed kept everybody from leading](disks-03-damaged-tail-of-five.md) |
| disks 4 | [A cold copy that was put back beside a running primary was ruined](disks-04-cold-copy-ruined.md) |
|  | [A killed keeper's late write overwrote what its successor had confirmed](io-write-outlived-its-process.md) |
|  | [Nodes of 0.3.0 and 0.4.0 neither refused each other nor worked together](io-versions-did-not-refuse-each-other.md) |

## The page store

| Bug | What went wrong |
|---|---|
| store 1 | [`status` said Healthy just after a store had started on an empty disk](store-01-healthy-while-empty.md) |
| store 2 | [A store with the pages of another history was believed, and served them](store-02-pages-of-another-history.md) |
| store 3 | [Stores that restarted on full disks stopped short of the end of the log](store-03-restart-on-full-disks.md) |
| store 4 | [A lost store was never replaced if the log had filled while another could not write](store-04-lost-beside-stalled.md) |
| store 5 | [One manifest that could not be read kept the node from starting](store-05-unreadable-manifest.md) |
| store 6 | [`verify` read neither indexes nor manifests](store-06-verify-was-blind.md) |
|  | [`verify` passed a node whose file of pages or of the log had been replaced](store-replaced-files.md) |
|  | [A keeper started from the directory of another address](store-another-address.md) |
| store 7 | [`status` said Healthy while a store could not write a byte](store-07-healthy-with-a-full-disk.md) |
| store 8 | [The repairer could miss its wake-up](store-08-missed-wake-up.md) |
| store 9 | [A drain outlived its store, and another was called done before its store had joined](store-09-drain-outlived-its-store.md) |
|  | [A store that was cut off from the keepers went on saying that it was well](store-healthy-while-cut-off.md) |
|  | [Writes stay refused when drains and losses leave only one store, and that is as it should be](store-one-store-left.md) |
|  | [A pause of the primary's machine made a read fail with "no storage node can be reached"](store-pause-taken-for-outage.md) |
|  | [`release-page` put a leaf of a dropped table into a live one](store-release-took-a-dropped-leaf.md) |
|  | [`release-page` said "not quarantined" on the word of a store that was behind](store-release-believed-a-late-store.md) |
|  | [A store began to fold only after its runs had passed their bound](store-folding-began-past-the-bound.md) |
|  | [Stores without a log went by their own `--log-limit`, and writes were refused with no fault](store-own-log-limit.md) |
|  | [An inner node that had lost its format together with its parent could not be mended](store-inner-node-without-a-place.md) |
|  | [`release-page` guessed which table a leaf belongs to](store-release-guessed-whose-leaf.md) |
|  | [`release-page` refused to mend a table that was older than the catalog's last change](store-release-refused-without-a-proof.md) |
|  | [`release-page` threw away an inner node whose parent had missed its split](store-release-set-a-needed-node-aside.md) |
|  | [`release-page` on a page of the allocator or on the list of trees destroyed other rows](store-release-of-bookkeeping.md) |
|  | [Under load, the release of a page of the allocator failed and stopped the writes](store-release-under-load.md) |
|  | [A released list of trees could name a free page, and a lost index could not be dropped](store-release-of-the-list.md) |
|  | [An empty leaf of a dropped table vouched for another that had rows](store-release-empty-leaf-vouched.md) |
|  | [After `release-page` of a leaf, an index led to the wrong row, and nothing said so](store-release-left-indexes-wrong.md) |
|  | [A replacement retired the keeper that had a shard's last good copy](store-last-copy-retired.md) |
|  | [A repair left orphans under a foreign key that counted as valid](repair-left-orphans-under-a-valid-key.md) |
|  | [A change whose redo does not apply is lost with the last cache that has its page](repair-bad-redo-outlasts-the-caches.md) |
|  | [A store served a mix of an update and bytes that the primary did not have](store-served-a-mixed-value.md) |
|  | [A store that was behind added runs beyond its bound on disk](store-full-buffer-outranked-the-disk.md) |
|  | [`--discard-rows` deleted rows that no refusal had named](repair-consent-for-other-rows.md) |
|  | [After the upgrade, an index on a mended expression missed rows](repair-expression-changed-its-value.md) |
|  | [After an upgrade, a spoiled index answered until the check reached it](repair-index-before-its-check.md) |
|  | [Rows in doubt were named in hexadecimal for many types of primary key](repair-keys-in-hexadecimal.md) |
|  | [`release-page` deposed a sound primary, and so lost the only sound copy of the page](repair-release-deposes-a-primary.md) |
|  | [`--accept-loss` kept half of an UPDATE, and rows that broke a constraint](repair-row-that-never-existed.md) |
|  | [`--accept-loss` deleted the sound long rows of a leaf](repair-deleted-sound-long-rows.md) |
|  | [After the upgrade, old rows broke a CHECK that counted as valid](repair-old-rows-break-a-check.md) |
|  | [The upgrade passed over spoiled indexes, slots, long rows and checks](../trusting-no-earlier-version.md) |
|  | [An upgrade on a full log left no primary](repair-upgrade-on-a-full-log.md) |
|  | [`--accept-loss` could keep half of an UPDATE of a row that 0.3.0 had written](repair-mixed-row-of-an-earlier-release.md) |
|  | [After the upgrade, old rows broke a valid CHECK with `to_date` or `to_timestamp`](repair-to-date-was-not-in-doubt.md) |
|  | [A new store never got its shards beside a lost one that was back, but cut off](store-awaited-one-undid-moves.md) |
|  | [A sync that found the disk full stopped its node](store-sync-on-a-full-disk.md) |
|  | [Expired values held up the upgrade](repair-expired-values-held-up-the-upgrade.md) |
|  | [A test of a full log stopped two stores that shared no shard](store-test-with-disjoint-stores.md) |

## Backups and the commands

| Bug | What went wrong |
|---|---|
| backup 1 | [A second restore under the same cluster id mixed two histories](backup-01-restored-twice.md) |
| backup 2 | [One backup server whose disk hung stopped all writes, and `backup` hung](backup-02-server-with-hung-disk.md) |
| backup 3 | [All copies of the archive were on one server, and a restore without it lacked commits](backup-03-archive-on-one-server.md) |
| backup 4 | [Expiry followed a symbolic link, and destroyed a backup in another directory](backup-04-expiry-followed-links.md) |
| backup 5 | [One slow clock took a restore too far, or had the newest backup expired](backup-05-one-slow-clock.md) |
| backup 6 | [A clean stop left the last commits out of the archive](backup-06-clean-stop.md) |
| backup 7 | [A store that was restored to another position joined the cluster](backup-07-store-restored-elsewhere.md) |
| backup 8 | [A backup that had lost a piece pushed out the last good one](backup-08-missing-piece.md) |
| backup 9 | [Commits during an outage of the archive all got the time at which it ended](backup-09-times-lost-in-outage.md) |
| backup 10 | [Nothing could be restored or checked from a read-only file system](backup-10-read-only.md) |
| backup 11 | [One unreadable or stray file in the archive failed a restore that other copies covered](backup-11-unreadable-archive-file.md) |
| backup 12 | [A backup with two copies could not be restored without one server's label](backup-12-lost-label.md) |
| backup 13 | [`verify` waited for ever for a frozen primary](backup-13-verify-hung.md) |
| backup 14 | [Nodes that were restored with different zones disagreed for good, under Healthy](backup-14-restored-with-other-zones.md) |
| backup 15 | [check-backup passed with two of the archive's three copies ruined](backup-15-check-overlooked-damage.md) |
| backup 15b | [check-backup passed although a node's newest files of the archive were lost](backup-15b-newest-files-lost.md) |
| backup 15c | [check-backup passed although an archive had lost its end, or all of a node's files](backup-15c-losses-without-a-trace.md) |
| backup 16 | [The recipes for moving a table committed a part of it, and exited with 0](backup-16-part-of-a-table-moved.md) |
| backup 17 | [`down` killed other processes if the cluster ran in another PID namespace](backup-17-down-killed-strangers.md) |
| backup 18 | [Several commands exited with 0 though they had not done what was asked](backup-18-commands-that-misled.md) |
| backup 19 | [The late stamps of a keeper that had been away took commits out of a restore](backup-19-late-stamps-outvoted.md) |
| backup 19b | [A restore went by two late stamps although the true one was lost, and by a clock that had run backwards](backup-19b-times-without-a-witness.md) |
| last commits stamped late | [A restore lacked the last commits before the primary or the keepers died](backup-last-commits-stamped-late.md) |
| held and undated stamps | [A restore believed one slow clock against two that held the log, and took a keeper's start for a commit](backup-held-and-undated-stamps.md) |
| times without a witness | [A restore went by one wrong clock, or ended before its time without a word](backup-times-without-a-witness.md) |
| who may vouch | [Former keepers and a wrong clock vouched for an archive, and stopped keepers did not](backup-who-may-vouch.md) |
| backup 20 | [One damaged file stopped incremental backups and expiry, or was inherited](backup-20-one-damaged-file.md) |
| backup 21 | [`verify` called a sound cluster unsound while pages moved](backup-21-verify-beside-moves.md) |
|  | [One clock that was ahead made expiry remove what `--keep-days` needs](backup-a-clock-that-is-ahead.md) |
| two clocks | [Of only two clocks, the one that was ahead still cut the days that expiry keeps](backup-two-clocks.md) |
|  | [Keepers that had plainly run again vouched for an archive](backup-stopped-keepers-had-run-again.md) |
| stop beside a hung archive | [An idle keeper could not be stopped while the disk of its archive hung](backup-stop-beside-a-hung-archive.md) |
| keepers spelled in two ways | [In the middle of an upgrade, a restore took keepers whose addresses had two spellings for former ones](backup-keepers-spelled-in-two-ways.md) |
|  | [A time just after a failover could not be restored once the keepers had been replaced](backup-successors-outvoted-witnesses.md) |
|  | [Without notes, two keepers of five were taken for a majority, and a restore lacked commits](backup-two-of-five-taken-for-a-majority.md) |
|  | [A keeper that came back with an old disk counted as a witness, and a restore lacked commits](backup-old-disk-as-a-witness.md) |
|  | [With two old disks among five keepers, a restore lacks commits](backup-two-old-disks-of-five.md) |
|  | [After a stop and one empty disk, a restore to a time before them is refused needlessly (open)](backup-a-time-before-an-empty-disk.md) |
|  | [A keeper whose address had two spellings counted as two clocks, and as two nodes](backup-one-clock-counted-twice.md) |
|  | [Expiry counted a backup of an abandoned history, and kept too few](backup-expiry-across-a-fork.md) |
|  | [After a change of the log's limit, log was freed that only one server had](backup-archive-after-a-lower-limit.md) |
|  | [Damaged files of settings switched the archive off](backup-damaged-settings.md) |
|  | [Expiry could not make room on a full disk](backup-expiry-on-a-full-disk.md) |
|  | [Expiry removed the log of a sound backup that lacked its plan](backup-expiry-without-a-plan.md) |
|  | [A restore to a time failed without one of two servers](backup-one-of-two-servers.md) |
|  | [A complete backup that lacked one label was overwritten](backup-overwritten-without-a-label.md) |
|  | [A backup and its restore printed a time two seconds after their data](backup-printed-too-late-a-time.md) |
|  | [A restore chased the archive of a running cluster](backup-restore-chased-the-archive.md) |
|  | [A restore did not say that the new cluster has no archive](backup-restored-without-an-archive.md) |
|  | [A resumed backup succeeded with a piece that was cut short](backup-resumed-with-a-short-piece.md) |
|  | [A server with last week's backup of the same name stopped restores and expiry](backup-server-with-last-weeks-backup.md) |
|  | [Keepers did not start beside a failed archive](backup-start-beside-a-failed-archive.md) |
|  | [`--keep 010` kept eight backups](cli-octal-numbers.md) |
|  | [Last week's label on one server stopped incremental backups and expiry](backup-last-weeks-label.md) |
|  | [Last week's plan made expiry remove the base of the backup that it kept](backup-last-weeks-plan.md) |
|  | [An old disk outvoted a newer backup, and a restore gave the abandoned history](backup-old-disk-of-another-history.md) |
|  | [`--until` refused the time that was printed for a backup](backup-until-refused-the-printed-time.md) |
|  | [An unfinished backup with a damaged `history` could not be finished](backup-damaged-history.md) |
|  | [A keeper whose local archive hung could not be stopped, nor its archive moved](backup-keeper-held-by-a-hung-archive.md) |
|  | [Expiry removed log that backups in other directories needed](backup-log-of-other-directories.md) |
|  | [A backup server's hung disk held up a restore for ten minutes, and a check for an hour](backup-long-calls-on-a-hung-disk.md) |
|  | [A lost copy of the archive was not made again](backup-lost-copy-of-the-archive.md) |
|  | [Without one of two servers, a restore said only "Connection refused"](backup-no-time-without-a-server.md) |
|  | [Removing both files of settings switched the archive off](backup-settings-removed.md) |
|  | [Expiry removed the log of backups on a disk that was not mounted](backup-log-of-an-unmounted-disk.md) |
|  | [The repair of the archive overlooked a file behind a short second copy](backup-lost-file-behind-a-second-copy.md) |
|  | [The archive's records of directories got lost, or came back](backup-lost-records-of-directories.md) |
|  | [A restore took damage for the end of the archive](backup-damage-taken-for-the-end.md) |
|  | [Expiry failed where no empty file fitted](backup-expiry-without-room-for-a-mark.md) |
|  | [Expiry removed the log of backups that it could not see](backup-log-of-a-moved-backup.md) |
|  | [A backup that was named by a link lost its base or its log](backup-named-by-a-link.md) |
|  | [The only keeper did not make its files again](backup-only-keepers-files-not-repaired.md) |
|  | [A command died of its own progress line](backup-output-on-a-full-disk.md) |
|  | [The repair of the archive left log with too few copies](backup-repair-left-the-archive-thin.md) |
|  | [A copied tombstone freed the log of an absent copy](backup-copied-tombstone.md) |
|  | [Copies of one backup at one mount point share a record](backup-copies-at-one-mount-point.md) |
|  | [A restore took a damaged first file of a timeline for the end](backup-damage-after-a-restart.md) |
|  | [A new archive missed backups that had expired](backup-expired-backups-in-a-new-archive.md) |
|  | [One `--forget` freed every absent copy](backup-forgetting-one-copy.md) |
|  | [A new archive claimed to know the backups of 0.3.0](backup-new-archive-over-old-log.md) |
|  | [`backup --to s3://bucket/x` made a local directory](backup-address-taken-for-a-path.md) |

## The pool and the trees

| Bug | What went wrong |
|---|---|
| pool 1 | [One damaged key on a memory node made a descending scan lose rows](pool-01-damaged-key-lost-rows.md) |
| pool 2 | [The COMMIT of a batch never ended if one of its rows lay in a leaf that kept splitting](pool-02-commit-lost-every-race.md) |
| pool 3 | [A small cache deadlocked for good under a crowd of clients](pool-03-cache-deadlock.md) |
| pool 4 | [Sound data was reported as corrupt when a memory node was late](pool-04-false-corruption.md) |
|  | [Races against storage kept a full link full, and failed reads](pool-races-keep-a-link-full.md) |
|  | [A memory node that froze among slow ones stalled payments for 2 s](pool-frozen-among-slow-ones.md) |
|  | [The refill passed over a page while a blank frame stood in its place](pool-refill-passed-over-a-blank-frame.md) |
|  | [With no fault, an INSERT beside deletes failed with XX001](pool-split-meets-a-merge.md) |
|  | [A warm successor could not prove the copies on its memory nodes](pool-warm-successor-without-proofs.md) |
|  | [On a narrow link, a store that lags lets reads past the line, and they fail (open)](pool-lagging-store-on-a-narrow-link.md) |
|  | [The timeout of a needless read failed a later miss](pool-an-old-read-failed-a-new-miss.md) |
|  | [A deposed primary called a sound tree damaged](pool-deposed-primary-saw-damage.md) |

## Transactions and schema changes

| Bug | What went wrong |
|---|---|
| txn 1 | [After a schema change, clients got the values of one column under the name of another](txn-01-columns-under-old-names.md) |
| txn 2 | [A refused allocation left a session with a stale schema version, and it committed rows that a unique index lacked](txn-02-half-refreshed-schema.md) |
| txn 3 | [READ COMMITTED lost an update, or made one twice, when a primary key was used again](txn-03-reused-primary-key.md) |
| txn 4 | [REPEATABLE READ lost a committed update after its own rewrite of the table](txn-04-own-rewrite.md) |
| txn 5 | [SKIP LOCKED skipped rows that nobody had locked while an index was being built](txn-05-skip-locked-beside-a-build.md) |
| txn 6 | [A statement never began while other sessions ran DDL on other tables](txn-06-planned-for-ever.md) |
| txn 7 | [A deadlock through a waiting ALTER TABLE was not detected, and could last for hours](txn-07-cycle-through-a-ban.md) |
| txn 9 | [Index builds, checks and rewrites never ended beside writers that outran them](txn-09-build-starved-by-writers.md) |
| txn 10 | [After ALTER TYPE, a check or a default meant something else](txn-10-alter-type-literals.md) |
| txn 11 | [A reader got XX000 "tree N does not exist" as a rewrite of its table committed](txn-11-tree-gone-before-schema.md) |
| txn 12 | [A sequence could repeat its numbers, and the catalog showed a default that was gone](txn-12-sequences.md) |
|  | [A build took minutes to follow a large commit whose rows were locked amid its fold](txn-build-behind-a-fold.md) |
|  | [A build that had fallen far behind the log fell ever further, and nobody was slowed for it](txn-build-far-behind.md) |
|  | [Under a cache of 1 MiB, a CREATE INDEX beside many clients takes up to a minute or more](txn-slow-rounds.md) |
|  | [A writer with one snapshot walks a leaf's history for each row](txn-snapshot-writers-walk-history.md) |
|  | [An INSERT waited for a row that was merely locked](txn-insert-waited-for-a-mere-lock.md) |
|  | [`status` missed a blocker whose victims used only NOWAIT](txn-nowait-blocker-unseen.md) |
|  | [A snapshot read a table that had been truncated since, where `40001` is promised](txn-truncated-snapshot.md) |
|  | [REPEATABLE READ got `40001` for a row that only a fold had written](txn-fold-counted-as-a-change.md) |
|  | [A lock on a row that a fold had passed counted as a change](txn-lock-behind-a-fold.md) |
|  | [SERIALIZABLE forgot what it had read through an index that it then rolled back](txn-reads-through-an-undone-copy.md) |
|  | [Overlapping reports filled the disk with history that nobody needed, and then got 72000](txn-history-of-overlapping-snapshots.md) |
|  | [A change that waited for an idle transaction kept every nextval out](txn-nextval-behind-a-waiting-change.md) |
|  | [Payments could be paused for a build that was behind with the log of other tables](txn-pause-for-other-tables.md) |
|  | [Payments waited for seconds behind the row locks of a batch that a build held](txn-payments-behind-a-held-batch.md) |
|  | [A batch that a build held did not give way to NOWAIT or SKIP LOCKED](txn-nowait-behind-a-held-batch.md) |
|  | [READ ONLY that was set inside a savepoint survived RELEASE](txn-read-only-after-release.md) |
|  | [A setval outlived the rolled-back ALTER that it needed, and an identity could be narrowed below its counter](txn-setval-behind-an-alter.md) |
|  | [A setval behind an ALTER handed out numbers a second time](txn-setval-repeated-numbers.md) |
|  | [Numbers still came twice behind an ALTER of a sequence](txn-setval-behind-a-stale-snapshot.md) |
|  | [Numbers came twice if a sequence got a new counter while a migration waited](txn-counter-replaced-during-a-wait.md) |
|  | [Numbers came twice behind an ALTER that drew some itself](txn-alter-that-draws.md) |
|  | [A scan of a change feed lost its transaction's own rows when they spilled](txn-spill-under-a-feeds-scan.md) |
|  | [Without a lease, a statement's timeout or cancel is answered only after 4 s](txn-cancel-without-a-lease.md) |
|  | [Whoever had waited for a table's lock read from before the holder's commit](txn-lock-without-its-commit.md) |
|  | [SERIALIZABLE forgot what a constraint had read](txn-reads-of-constraints.md) |
|  | [ROLLBACK TO did not free those who waited for a shared row lock](txn-shares-outlived-their-savepoint.md) |
|  | [A cursor on a standby read its old snapshot through a newer schema](standby-cursor-through-a-newer-schema.md) |
|  | [A VOLATILE function on a standby missed acknowledged commits](standby-volatile-function-saw-one-state.md) |
|  | [An exported snapshot kept its history after it had ended](txn-ended-snapshot-kept-history.md) |
|  | [A cursor that was too old took the history of its session's younger snapshots with it](txn-old-cursor-took-younger-history.md) |
|  | [Without a majority, whoever queued behind an idle transaction got no error](txn-lock-wait-outlasted-an-outage.md) |
|  | [A new child went to the row that had taken its parent's key](txn-child-of-the-row-that-took-the-key.md) |
|  | [A write that had waited for a sharer hit the row that had taken the key](txn-key-taken-behind-a-sharer.md) |
|  | [FOR SHARE SKIP LOCKED left out rows that others only shared](txn-sharers-turned-each-other-away.md) |
|  | [LOCK IN EXCLUSIVE MODE let new children in](txn-exclusive-lock-and-new-children.md) |
|  | [An UPDATE of a key kept the row while it waited for a child](txn-key-change-kept-its-row.md) |
|  | [FOR KEY SHARE waited for, or skipped, a parent whose key stayed](txn-key-share-behind-an-update.md) |
|  | [Beyond 32,768 shared rows, other rows were blocked](txn-many-shared-rows.md) |
|  | [One request that closed hundreds of cycles had hundreds of victims](txn-many-victims.md) |
|  | [A waiting LOCK IN EXCLUSIVE MODE made a payment fail](txn-exclusive-lock-deadlocks-a-payment.md) |
|  | [FOR KEY SHARE returned a row that it did not hold](txn-key-share-beside-a-dropped-foreign-key.md) |
|  | [Beyond 32,768 holds, ROLLBACK TO did not free a row](txn-savepoint-among-many-holds.md) |
|  | [Temporary tables of one name excluded each other across sessions](schema-temporary-names-excluded-each-other.md) |
|  | [The order of a queue alone made a deadlock](txn-cycle-of-queue-order.md) |
|  | [A fold failed a serializable reader](txn-fold-beside-a-serializable-reader.md) |
|  | [Who had waited for a lock missed the holder's commit in its next transaction](txn-lock-as-a-barrier.md) |
|  | [An exporter that went by pg_locks or xact_start skipped rows for good](txn-exporter-skipped-rows.md) |
|  | [SKIP LOCKED skipped rows that nobody had locked against it](txn-overflow-taken-for-a-lock.md) |
|  | [A child got 40001 when its parent got another primary key](txn-parent-with-another-primary-key.md) |
|  | [Two holders of LOCK IN SHARE MODE excluded each other](txn-two-holders-of-share.md) |
|  | [ALTER TYPE with a volatile USING held the table from the start](schema-volatile-using-held-the-table.md) |
|  | [Payments paused for a build that reports had starved, or that bulk changes had put behind](txn-starved-build-pauses-payments.md) |

## SQL

| Bug | What went wrong |
|---|---|
| sql 1 | [A shallow statement made an expression or a plan that overflowed the stack](sql-01-deep-expressions-and-plans.md) |
| sql 2 | [Naming a column for EXPLAIN ignored the timeout, and tripped the watchdog](sql-02-unstoppable-column-names.md) |
| sql 4 | [A portal took its snapshot and its locks at Execute, and so showed rows that were rolled back](sql-04-portal-bound-too-late.md) |
| sql 6 | [FOR UPDATE returned the new row beside a LATERAL item that was computed from the old one](sql-06-stale-lateral.md) |
| sql 9 | [FOR UPDATE read what its own statement had written](sql-09-own-writes.md) |
| sql 10 | [Volatile keys of GROUP BY and ORDER BY gave wrong groups and unsorted rows](sql-10-volatile-keys.md) |
| sql 11 | [A grouping of long values failed instead of spilling](sql-11-long-groups.md) |
| sql 12 | [Six small statements silently gave another answer than PostgreSQL](sql-12-small-differences.md) |
|  | [COPY dropped a last CSV row of `\.`, and a date with a fourth field was accepted](sql-end-marker-and-dash.md) |
|  | [The time of a message, a cursor over the catalog and the line ends of COPY differed from PostgreSQL's](sql-message-time-catalog-cursor-line-ends.md) |
|  | [AND CHAIN after a failed transaction had other modes than in PostgreSQL 15](sql-chain-after-a-failure.md) |
|  | [ROLLBACK AND CHAIN kept a READ ONLY that had been set in a savepoint](sql-chain-after-a-savepoint.md) |
|  | [Two differences that docs/reference/sql.md listed silently gave another text than PostgreSQL](sql-listed-differences.md) |
|  | [A literal in a prepared statement followed a later SET TIME ZONE](sql-prepared-time-literals.md) |
|  | [ALTER TYPE of a serial column moved the limit of its sequence](sql-serial-limit.md) |
|  | [After the upgrade, one stored literal broke the writes of its table and the catalog of all tables](sql-old-definition-did-not-bind.md) |
|  | [ROLLBACK TO let TRUNCATE restart a sequence from which the transaction had drawn](sql-rollback-released-a-sequence.md) |
|  | [ROLLBACK TO could still leave a user of a sequence without a lock](sql-rollback-still-released-a-sequence.md) |
|  | [An INSERT gave `23505` at once for a row that another transaction was changing](sql-unique-key-did-not-wait.md) |
|  | [A write that was bound while its transaction was read-only missed a new unique index](sql-bound-write-missed-an-index.md) |
|  | [After ALTER TYPE, a new Parse got the old types of its parameters, and values were stored wrong](sql-new-parse-with-old-types.md) |
|  | [A bound write went to the table that had taken the name, if its own was changed further](sql-bound-write-followed-a-name.md) |
|  | [A few groupings used up their user's share of descriptors](sql-groupings-take-many-files.md) |
|  | [After a wait, a join went on with a mix of the old and the new row](sql-join-mixed-two-versions.md) |
|  | [A parameter lost its domain's check, scale and length](sql-parameter-lost-its-domain.md) |
|  | [A function's row of one field was taken for a plain value](sql-row-of-one-field.md) |
|  | [A primary that was resumed from a snapshot could draw a random key again](sql-random-key-drawn-again.md) |
|  | [An alternative with both cases of a letter lost its capital](sql-alternative-loses-its-capital.md) |
|  | [A long error was cut in the middle of a character](sql-error-cut-in-a-character.md) |
|  | [A join was refused the memory with which to spill](sql-join-refused-the-room-to-spill.md) |
|  | [json and base64 took other inputs than in PostgreSQL](sql-json-and-base64-input.md) |
|  | [Two missing features were reported as mistakes](sql-missing-features-called-mistakes.md) |
|  | [ALTER TABLE ONLY disabled a trigger in the partitions too](sql-only-disables-partition-triggers.md) |
|  | [Two outputs of one column became one key of grouping sets](sql-outputs-as-grouping-keys.md) |
|  | [A time zone in POSIX form lost its abbreviation](sql-posix-zone-abbreviation.md) |
|  | [A prepared statement's enum label changed its meaning after RENAME VALUE](sql-prepared-enum-label.md) |
|  | [One statement ended a primary that was refused a thread](sql-refused-thread-ended-the-primary.md) |
|  | [`~*` paired other letters than PostgreSQL does](sql-regex-case-pairs.md) |
|  | [SIMILAR TO misread brackets that hold a class](sql-similar-to-brackets.md) |
|  | [The last digit of a numeric square root could be too high](sql-square-root-rounded-twice.md) |
|  | [`VALUES (t.*)` in a query gave one record](sql-star-in-values.md) |
|  | [A backslash did not escape a quote in a template](sql-template-backslash.md) |
|  | [`to_timestamp` dropped a digit after quoted text](sql-template-eats-a-digit.md) |
|  | [`to_timestamp` ignored the precision of FF1 to FF5, and a lone TZM](sql-template-precision.md) |
|  | [Upgraded sequences looked unused, and could spoil a dump](sql-upgraded-sequences.md) |
|  | [A variable escaped its domain, and a time had a day](sql-values-that-a-type-lacks.md) |
|  | [A whole row with two columns of one name failed with 42702](sql-whole-row-with-equal-names.md) |
|  | [A built-in function won although the search path put pg_catalog last](sql-builtin-wins-over-the-search-path.md) |
|  | [After ADD COLUMN, a dump with a grouped view could not be restored](sql-grouped-view-cannot-be-restored.md) |
|  | [A user's overload of to_json or concat was never called](sql-overload-of-to-json-never-called.md) |
|  | [A restored view called another function](sql-restored-view-calls-another-function.md) |
|  | [`tableoid` was NULL in WHERE](sql-tableoid-was-null-in-where.md) |
|  | [JDBC's CallableStatement could not read a result or an OUT parameter](sql-void-parameters-of-jdbc.md) |
|  | [A polymorphic namesake beat the built-in function](sql-polymorphic-namesake.md) |
|  | [A group of a regular expression took its first alternative](sql-regex-groups.md) |
|  | [A pattern with a lazy quantifier took another match](sql-regex-lazy-match.md) |
|  | [A cascade could not move a row to another partition](sql-cascade-across-partitions.md) |
|  | [A partition's index that sorted otherwise was not adopted](sql-partition-index-of-another-order.md) |
|  | [Pending checks, cascades and triggers did not spill](sql-pending-work-did-not-spill.md) |
|  | [A dump lacked the indexes that waited for their check](sql-dump-without-unchecked-indexes.md) |
|  | [Cascades differed from 64 rows on](sql-cascades-of-many-rows.md) |
|  | [A cursor in a STABLE function lacked its statement's snapshot](sql-cursor-in-a-stable-function.md) |
|  | [A STABLE trigger function took a snapshot for each query](sql-stable-trigger-snapshots.md) |
|  | [A write by key reached rows that were newer than its statement](sql-write-by-key-after-its-function.md) |
|  | [A write from a cursor under a BEFORE trigger spoiled indexes](sql-write-from-a-cursor.md) |
|  | [The fields of rows and polymorphic results lost their domains](sql-domains-of-fields.md) |
|  | [GROUPING meant the wrong one of two equal keys](sql-equal-grouping-keys.md) |
|  | [CREATE INDEX changed what a function returns](sql-index-changed-a-function.md) |
|  | [A function read an enum's label anew after RENAME VALUE](sql-label-in-a-function.md) |
|  | [A prepared label outlasted its table's change](sql-label-outlasted-its-table.md) |
|  | [A write beside RENAME VALUE stored a label that no longer existed](sql-old-label-was-stored.md) |
|  | [The upgrade changed what views of 0.3.0 mean](sql-old-views-changed-their-meaning.md) |
|  | [Another owner's overload failed every function that met it](sql-overload-of-another-owner.md) |
|  | [Built-in aggregates hid a user's overloads](sql-overloads-of-aggregates.md) |
|  | [Overloads on domains were mixed up](sql-overloads-on-domains.md) |
|  | [A dumped view named fields that had been renamed](sql-printed-fields.md) |
|  | [A function that waited for a migration filled the old row type](sql-row-variable-beside-a-migration.md) |
|  | [A view's rows kept old fields, and had no type](sql-rows-in-views.md) |
|  | [`ROW(t.*) = ROW(u.*)` took NULLs for equal](sql-stars-in-compared-rows.md) |
|  | [An unknown regclass passed, and zones under posix/ were refused](sql-unknown-regclass-and-posix-zones.md) |
|  | [Other sessions could drop what a temporary table uses](sql-what-a-temporary-table-uses.md) |
|  | [Five small differences from PostgreSQL](sql-five-small-differences.md) |
|  | [A join hashed a side that could not spill](sql-hash-of-the-other-side.md) |
|  | [An AFTER trigger could not supply a parent](sql-trigger-that-supplies-a-parent.md) |
|  | [IS DISTINCT FROM was true for equal rows with two stars](sql-distinct-rows-with-stars.md) |
|  | [UPDATE checked the domains of columns that it did not set](sql-domains-of-untouched-columns.md) |
|  | [Window functions and FULL JOIN USING lost a domain](sql-domains-of-windows-and-full-joins.md) |
|  | [A row variable's field became NULL beside a migration](sql-held-field-became-null.md) |
|  | [A restored view read another field of the same name](sql-more-printed-fields.md) |
|  | [A query failed for a built-in name that no row needed](sql-names-that-we-lack.md) |
|  | [Rows of 0.3.0 could not be deleted](sql-old-keys-that-break-a-domain.md) |
|  | [An overload blocked migrations, and an index hid one on a domain](sql-overloads-and-old-indexes.md) |
|  | [A dump with a polymorphic call in a table did not restore](sql-polymorphic-calls-in-dumps.md) |
|  | [A partition's row did not convert to its table's type](sql-row-of-a-partition.md) |
|  | [An old view over a function's renamed column did not restore](sql-sole-column-renamed.md) |
|  | [ADD COLUMN broke triggers and checks that compare `ROW(t.*)`](sql-stored-stars-in-comparisons.md) |
|  | [A loop that might commit had no cursor](sql-cursor-of-a-loop-that-commits.md) |
|  | [An array's element lost its domain](sql-domain-of-an-element.md) |
|  | [An index took a polymorphic key that breaks its domain](sql-new-keys-that-break-a-domain.md) |
|  | [Readers saw a partition while DETACH CONCURRENTLY waited](sql-partition-that-is-being-detached.md) |
|  | [A dump or ALTER TYPE changed the meaning of a check, a default or a WHEN](sql-rows-were-printed-wrongly.md) |
|  | [A STABLE function got 40001 beside a new index](sql-stable-function-beside-a-new-index.md) |
|  | [A trigger could not save children from a cascade](sql-trigger-before-a-cascade.md) |
|  | [A BEFORE trigger filled a NULL that its domain forbids](sql-trigger-filled-a-forbidden-null.md) |
|  | [After RENAME TO, a table whose check reads its whole row took no writes](sql-whole-row-after-a-rename.md) |
|  | [A child that was renumbered before its cascade counted as an orphan](sql-child-renumbered-before-its-cascade.md) |
|  | [A column captured the name of a whole row](sql-column-captured-a-whole-row.md) |
|  | [After ALTER TYPE, EXTRACT read the old type](sql-extract-kept-the-old-type.md) |
|  | [A cascade to a temporary table took the snapshot before LOCK](sql-snapshot-before-lock.md) |
|  | [Domains, defaults, dumps and deferred triggers differed from PostgreSQL](sql-small-differences-of-definitions.md) |
|  | [A STABLE function lost a partition in mid-statement](sql-stable-function-lost-a-partition.md) |
|  | [ADD COLUMN broke a table with a stored cast of a ROW](sql-stored-row-was-too-short.md) |
|  | [TRUNCATE left rows that its transaction still saw](sql-truncate-beside-a-leaving-partition.md) |
|  | [An unchecked element counted as being of its domain](sql-unchecked-elements.md) |
|  | [An upsert failed over a key that it did not need](sql-upsert-computed-an-unused-key.md) |
|  | [An array of a domain lost the name of its OUT parameter](sql-array-output-lost-its-name.md) |
|  | [ADD COLUMN leaves stale keys in an index over the table's own row](sql-stale-keys-of-a-whole-row.md) |
|  | [Stored rows changed their meaning with their table's columns](sql-stored-rows-after-a-change-of-type.md) |
|  | [What the fixes to stored rows and cascades left open](sql-open-after-the-fixes-to-stored-rows.md) |
|  | [Deferred keys were checked after all deferred triggers](sql-deferred-keys-came-last.md) |
|  | [Rows of RETURN NEXT kept a label that the function then renamed](sql-label-of-a-returned-row.md) |
|  | [Assigning a missing element broke a NOT NULL domain](sql-missing-element-was-checked.md) |
|  | [A user's `digest` was not called, and a renamed function changed a dumped view](sql-names-of-functions.md) |
|  | [A write that failed had already sent its RETURNING rows](sql-failed-write-returned-rows.md) |
|  | [A name in a literal of a view missed a rename, and then meant another object](sql-names-in-literals.md) |
|  | [DROP COLUMN CASCADE dropped a view that used only the whole row](sql-view-of-whole-rows.md) |
|  | [An error could quote a row that a view leaves out](sql-no-security-barrier.md) |
|  | [A dump that used `digest` did not restore into PostgreSQL](sql-dump-with-digest.md) |

## Clients and the library

| Bug | What went wrong |
|---|---|
| clients 1 | [A join on text through `postgres_fdw` silently lost its rows](clients-01-foreign-join-lost-rows.md) |
| clients 2 | [After a refusal of class 53 and ROLLBACK TO, the refused UPDATE was kept and a cursor skipped rows](clients-02-refused-statement-stays.md) |
| clients 3 | [In the library, a put() or erase() that failed was committed all the same](clients-03-failed-call-committed.md) |
| clients 4 | [After `release-page`, statements on the table spun for ever](clients-04-descent-spun-after-release.md) |
| clients 6 | [Reports that need what Spillway lacks failed through `postgres_fdw` too](clients-06-foreign-reports-refused.md) |
| clients 7 | [No document said how to build against the library](clients-07-no-way-to-build-against-the-library.md) |
|  | [A statement that asyncpg had prepared for later kept its table locked](clients-prepared-for-later.md) |
|  | [Some random pipelines left another table than in PostgreSQL](clients-random-pipelines.md) |
|  | [`nextval` ignored a cancel request and its timeout while it stored its counter](clients-nextval-ignored-a-cancel.md) |
|  | [A cancel request was lost between the messages of a pipeline](clients-cancel-lost-in-a-pipeline.md) |
|  | [COMMIT AND CHAIN answered 57P01 for a transaction that was committed](clients-chain-denied-its-commit.md) |
|  | [An acknowledged erase() was lost in a crash](txn-erase-of-an-undurably-erased-row.md) |
|  | [A replace() that was refused as too large ruined the loaded row](txn-refused-replace-ruined-a-row.md) |
|  | [A change feed missed its own transaction's writes](txn-own-write-in-no-step.md) |
|  | [After DROP COLUMN, JDBC wrote to another column](sql-column-number-named-another.md) |
|  | [COPY with HEADER MATCH accepted empty input, and other small differences](sql-copy-without-its-header.md) |
|  | [MOVE said that a portal did not exist](clients-portal-said-to-be-missing.md) |
|  | [After a refusal, JDBC with `autosave` stayed one reply behind](clients-a-reply-behind.md) |
|  | [After a refusal, connections of psycopg and asyncpg stayed broken](clients-broken-after-a-refusal.md) |
|  | [JDBC hung after the refusal of a Close](clients-a-refused-close.md) |
|  | [After a refused Sync, psycopg stored payments that it reported as failed](clients-a-refused-sync.md) |
|  | [After a refusal, a statement's name ran the refused text](clients-name-ran-the-refused-text.md) |
|  | [After a refusal in a savepoint, COMMIT rolled back without an error](clients-silent-rollback.md) |
|  | [CLOSE ALL ended the portal that was running it](clients-close-all-closed-itself.md) |
|  | [A session could be in another time zone than in PostgreSQL](clients-time-zone-of-a-session.md) |
|  | [A write that was bound before its table was published never reached the feed](feed-bound-write-not-captured.md) |
|  | [A disk that was full for a moment could cost a slot](feed-full-disk-cost-a-slot.md) |
|  | [A lost slot came back to life, and its stream stopped or had a hole](feed-lost-slot-came-back.md) |
|  | [A consumer that asked for a reply got none](feed-no-reply-when-asked.md) |
|  | [A damaged page of the feed could not be released, and a new slot then stopped writes](feed-page-could-not-be-released.md) |
|  | [A slot went on after a restore or a repair as if nothing were missing](feed-slot-outlived-restore-or-repair.md) |
|  | [After a handler had caught an outage, commits were acknowledged before they were durable](gate-caught-refusal.md) |
|  | [A join with LIMIT dropped errors that had left something undone](gate-lookahead-dropped-errors.md) |
|  | [Captured changes could lose their place in a temporary file](gate-torn-temporary-append.md) |
|  | [Under load a cancelled write committed](waits-cancel-at-the-turnstile.md) |
|  | [A sender whose socket was full did not hear its consumer](feed-deaf-while-sending.md) |
|  | [After an exported snapshot, half of an acknowledged transaction was lost](feed-export-rolled-back-a-transaction.md) |
|  | [A long transaction could not commit beside a busy feed](feed-failed-an-old-snapshot.md) |
|  | [A publication that was dropped and made again left a silent hole](feed-hole-while-publication-was-gone.md) |
|  | [`max_slot_wal_keep_size` without a unit was 1,024 times too small](feed-limit-in-kilobytes.md) |
|  | [One long row stopped a consumer that had only the documented rights](feed-long-row-stopped-a-consumer.md) |
|  | [The feed was not in the order of the commits](feed-order-was-not-the-logs.md) |
|  | [A change that went by its partitioned table's name had the partition's identity](feed-partition-had-another-identity.md) |
|  | [`FOR ALL TABLES` published UNLOGGED tables](feed-published-unlogged-tables.md) |
|  | [A refused `pg_drop_replication_slot` dropped the slot](feed-refused-drop-dropped.md) |
|  | [A generated column stopped a PostgreSQL subscriber](feed-sent-generated-columns.md) |
|  | [The feed sent half a transaction when publications or slots changed beside it](feed-sent-half-a-transaction.md) |
|  | [Two truncations around a rename became one](feed-truncations-around-a-rename.md) |
|  | [A subscriber that moved to a new publication lost its backlog in silence](feed-backlog-older-than-its-publication.md) |
|  | [A slot that is younger than its publication can stop at a gap that is none](feed-gap-that-is-none.md) |
|  | [A generated column in a partition's key shifted a subscriber's values](feed-generated-key-shifted-values.md) |
|  | [A generated column in a primary key stopped a PostgreSQL subscriber](feed-generated-key-stopped-a-subscriber.md) |
|  | [A publication that one transaction made anew, or that DROP OWNED dropped, left a silent hole](feed-hole-within-a-migration.md) |
|  | [A session kept an advisory lock that it had been refused](gate-refused-advisory-lock.md) |
|  | [A new publication skipped a former partition's backlog](feed-backlog-of-a-former-partition.md) |
|  | [An older publication with fewer actions hid a gap](feed-backlog-of-other-actions.md) |
|  | [An old slot skipped writes that no publication had, in silence](feed-backlog-that-nothing-published.md) |
|  | [The feed ignored `binary`, and left out values that PostgreSQL always sends](feed-ignored-binary-and-left-out-values.md) |
|  | [A very long change stopped a consumer that may only read](feed-long-change-held-twice.md) |
|  | [A restored slot of 0.3.0 outlived a power cut](feed-restored-slot-and-a-power-cut.md) |
|  | [Making a slot held up writers](feed-slot-held-up-writers.md) |
|  | [A slot went on after an old copy was put back, or a page was taken without proof](feed-slot-outlived-an-old-copy.md) |
|  | [Neither a timeout nor a cancel request ended the wait for a turn](waits-timeout-at-the-turnstile.md) |
|  | [A stream whose consumer did not read ignored a cancel request](feed-stalled-stream-ignored-cancel.md) |
|  | [A crash let in the consumer of an abandoned history](feed-old-copy-and-a-crash.md) |
|  | [A reused name of a publication hid a write](feed-omission-under-a-reused-name.md) |
|  | [A stored value stopped a binary consumer for good](feed-value-stopped-a-binary-consumer.md) |
|  | [BEGIN and DISCARD ALL timed out at the turnstile](waits-begin-failed-at-the-turnstile.md) |
|  | [A restored slot of 0.3.0 outlived the death of the first primary](feed-restored-slot-and-a-late-kill.md) |
|  | [An old slot skipped writes that had left no omission](feed-writes-without-an-omission.md) |
|  | [A stream from `pg_current_wal_lsn()` skipped changes](../one-scale-of-positions.md) |
|  | [Closing names that meant nothing took any amount of memory](clients-close-of-unknown-names.md) |
|  | [The load generator reported losses that the database had not caused](load-generator-shifted-replies.md) |

## Security

| Bug | What went wrong |
|---|---|
| security 1 | [A dropped user who reconnected during the commit kept its rights](security-01-login-during-revocation.md) |
| security 2 | [One unsigned value in etcd killed every database node](security-02-quadratic-json.md) |
| security 3 | [Nested BEGIN ATOMIC overflowed the stack in the parser](security-03-nested-function-bodies.md) |
| security 4 | [A few hundred bytes of SET (a, b, ...) = ... exhausted the memory of the machine](security-04-multiple-assignment.md) |
| security 5 | [Repeated PASSWORD options tripped the watchdog](security-05-repeated-passwords.md) |
| security 6 | [A pipeline of SET TRANSACTION tripped the watchdog](security-06-pipeline-without-preemption.md) |
| security 8 | [Strangers took the primary's memory before they had logged in](security-08-strangers-take-memory.md) |
| security 9 | [A read-only user took all memory, and locked out the administrator](security-09-reader-takes-all-memory.md) |
| security 10 | [A memory node that was taken over made itself a user, and gave orders](security-10-forged-users-and-orders.md) |
|  | [A storage node could bring back a dropped user or an old order](security-replayed-seals.md) |
|  | [Memory nodes were sent the verifiers of a large transaction whose primary had died](security-verifiers-of-an-orphaned-layer.md) |
|  | [A change of a user was answered before any database node remembered it](seals-answered-before-remembered.md) |
|  | [A dropped user could be brought back once 4,000 others had been changed](seals-forgotten-floors.md) |
|  | [A primary that was being stopped answered DROP USER, and never saved its floor](seals-last-answers-of-a-stop.md) |
|  | [Users vanished after a second restore, a copy that was put back, or a missed secret](users-vanish-after-going-back.md) |
|  | [No primary started while a full log kept it from sealing users](no-primary-while-sealing-waits.md) |
|  | [True users and orders stopped counting, in four rare ways](users-hidden-by-late-floors.md) |
|  | [One storage node made up a user, by claiming to be the only keeper](security-lone-keeper.md) |
|  | [One storage node chose who votes, and so took the log back](security-keeper-chose-the-voters.md) |
|  | [A database node that remembered no keepers believed any](security-node-without-memory.md) |
|  | [A database node without a password let everybody in](security-node-without-a-password.md) |
|  | [`status` believed whoever answered at a monitoring port](security-status-believed-http.md) |
|  | [Former keepers elected a primary while the present ones objected](log-former-keepers-elected.md) |
|  | [A primary that thawed admitted former keepers](log-thawed-among-former-keepers.md) |
|  | [After a rollback and a second upgrade, no primary started](roster-keepers-from-before-a-rollback.md) |
|  | [A liar and a keeper that lagged made the log abandon a `DROP USER`](security-liar-and-laggard.md) |
|  | [A database node that had missed a whole secret ignored all users](users-missed-secret.md) |
| security 11 | [A forged row made the primary hand out its heap, and a forged pointer crashed it](security-11-forged-rows-and-pointers.md) |
| security 12 | [A stranger could make any node take a gigabyte through its monitoring port](security-12-monitoring-port-memory.md) |
| security 13 | [Too many tasks failed a CHECK in a storage node, or in the primary](security-13-too-many-tasks.md) |
| security 14 | [Two reports with the backup file kept the next primary from its pages](security-14-huge-reports.md) |
| security 15 | [A flood of the monitoring port kept the administrator from giving orders](security-15-flood-of-the-monitoring-port.md) |
|  | [A user kept its rights by keeping its own account locked](security-account-kept-locked.md) |
|  | [A forged backup, or a storage node or backup server that lied, crashed a command or kept it going](security-forged-backups-and-replies.md) |
|  | [A user who may write took the primary beyond its bound, by fragmenting the heap](security-holes-of-writers.md) |
|  | [A memory node that was taken over steered a write or a drop to another table's page](security-redirected-writes.md) |
|  | [An acknowledged DROP USER IF EXISTS left a user who was younger than its snapshot](security-drop-passed-over-a-young-user.md) |
|  | [Idle connections kept everybody from logging in](security-sessions-charged-to-strangers.md) |
|  | [A stranger at the port for nodes blocked `switchover`](security-strangers-push-out-handshakes.md) |
|  | [A user held up its new password by keeping its own account locked](security-password-held-up.md) |
|  | [The schema took the primary beyond its bound on memory](security-schema-beyond-the-bound.md) |
|  | [Idle sessions used up the memory of a migration](schema-lists-of-idle-sessions.md) |
|  | [After a failover, CHECKs counted for more memory than before](schema-checks-after-a-failover.md) |
|  | [A limit on file sizes killed the primary, and the monitoring port took its descriptors](security-limits-of-the-process.md) |
|  | [A BEFORE trigger of a cascade ran as the session's role](rights-cascade-before-trigger.md) |
|  | [Under ON UPDATE CASCADE, a trigger's WHEN and a statement's trigger ran as the session's role](rights-cascade-conditions.md) |
|  | [A cascade ran the child's expressions as the session's role](rights-cascade-ran-as-the-caller.md) |
|  | ["No partition found" showed columns that the role could not read](rights-partition-key-in-an-error.md) |
|  | [REFRESH called a function that was made later, and its owner became a superuser](rights-refresh-called-a-later-function.md) |
|  | [REFRESH stored other rows, or failed, after an overload or a column was added](rights-refresh-changed-its-meaning.md) |
|  | [A basic user's materialized view ran as the administrator](rights-view-of-a-basic-user.md) |
|  | [The audit log left out the grantee of a long GRANT](rights-audit-cut-a-long-grant.md) |
|  | [A refused SET ROLE was logged as if the session had that role](rights-audit-named-a-refused-role.md) |
|  | [A new user read every table, and a writer could drop any](rights-new-user-read-everything.md) |
|  | [CREATE AGGREGATE reached a function in a schema without USAGE](rights-schema-without-usage.md) |
|  | [A cascade lent the child's owner's rights to the caller's table](rights-cascade-lent-the-owners-rights.md) |
|  | [Cascades that PostgreSQL allows got 42501](rights-cascade-refused-what-was-not-planted.md) |
|  | [After the upgrade, a REVOKE left the rights in place](rights-upgrade-outlasted-a-revoke.md) |
|  | [After the upgrade, the administrator could not refresh its own view](rights-upgrade-took-the-administrators-tables.md) |
|  | [After the upgrade, a former writer could become a superuser](rights-upgraded-writer-became-a-superuser.md) |
|  | [A view that quoted a name in a closed schema could not be read](rights-view-named-a-closed-schema.md) |
|  | [A caller's function ran with a definer's rights](rights-replacement-in-a-lone-expression.md) |
|  | [Another grantor was recorded than in PostgreSQL](security-choice-of-a-grantor.md) |
|  | [Some statements spared a right](security-detours-around-rights.md) |
|  | [Default privileges of nothing held](security-emptied-default-privileges.md) |
|  | [A few passwords could be set, but not used](security-passwords-that-libpq-prepares.md) |
|  | [REFRESH needed rights that PostgreSQL does not ask for](security-refresh-needed-grants.md) |
|  | [New rights counted for old definitions](security-new-rights-on-old-definitions.md) |
|  | [A client beyond loopback could decline TLS](security-clients-declined-tls.md) |
|  | [The library's two guards were off by default](security-library-guards-were-off.md) |
|  | [The monitoring port named a blocker's table and application](security-monitoring-port-showed-names.md) |
|  | [Our TLS records broke three rules of RFC 8446](security-tls-records-and-the-rfc.md) |
|  | [ALTER TABLE computed a function without EXECUTE](security-alter-table-without-execute.md) |
|  | [A standby's old snapshot unmasked a view behind a SECURITY DEFINER function](security-old-definitions-behind-a-definer.md) |
|  | [The audit log cut a long refusal](rights-audit-cut-a-long-refusal.md) |
|  | [What a writer had defined under 0.3.0 ran with the administrator's rights](rights-definitions-of-unknown-authors.md) |
|  | [A node that remembers no keepers believes a liar](security-node-without-memory-believed-a-liar.md) |
|  | [A session that had outlived its password could set another](security-session-outlived-its-password.md) |
|  | [The first primary after a restore believes forged users](security-users-of-a-forged-backup.md) |
|  | [asyncpg reported a wrong password as a lack of TLS](security-wrong-password-taken-for-no-tls.md) |
|  | [A writer's old materialized view regained a superuser's powers](rights-old-view-after-a-dump.md) |

## Found by checking the promises

| Bug | What went wrong |
|---|---|
| promises 2 | [If the primary's own disk hung while a snapshot was open, all commits stopped](promises-02-hung-disk-stopped-commits.md) |
| promises 3 | [If the primary's standard error did not drain, its clients hung](promises-03-stalled-standard-error.md) |
| promises 4 | [While most keepers' disks hung, reads and large commits got neither an answer nor an error](promises-04-hung-log-disks.md) |
|  | [The thread sanitizer reported a race between two lives of one descriptor](promises-false-race-on-descriptors.md) |
| promises 5 | [A small memory node passed its bound, and with TLS strangers took 240 MiB of any node](promises-05-small-memory-node.md) |
|  | [A session at a gateway outlived NOLOGIN](gateway-session-outlived-nologin.md) |

## Found by the simulations

| Bug | What went wrong |
|---|---|
| simulation 1 | [The primary sent stray bytes of its heap to memory nodes](simulation-01-heap-sent-to-memory-nodes.md) |
| simulation 2 | [DROP INDEX, TRUNCATE and DROP TABLE starved beside clients that update in batches](simulation-02-drops-starved.md) |
|  | [The simulation gave work of many groups the five seconds that are promised for one](simulation-five-seconds-for-many-groups.md) |
|  | [The simulation could not see what goes wrong under faults that last](simulation-blind-to-lasting-faults.md) |
|  | [A serializable commit failed with `72000` although its history was kept](txn-commit-outrun-by-the-tail.md) |
|  | [A table could not be dropped or truncated while a damaged page stopped the fold of a large commit](txn-drop-behind-a-damaged-fold.md) |
|  | [Tests could fail by chance, and one red test keeps every fix from landing](simulation-tests-that-failed-by-chance.md) |
|  | [The chaos suite's second restore accused a sound cluster](tests-restore-beside-standby-reads.md) |
|  | [The load generator crashed under overload](bench-load-generator-without-a-connection.md) |

## Others

| Bug | What went wrong |
|---|---|
|  | [A write to a peer that had shut down and did not read could outlive its deadline](io-send-outlived-its-deadline.md) |
|  | [A storage node of another history was believed after 256 starts of the whole cluster](histories-forgotten-timelines.md) |
|  | [A store with damaged pages and full buffers never learnt of a new timeline, and so was never repaired](histories-full-store-never-repaired.md) |
|  | [Copied pages could be ahead of the point that was saved with them](histories-pages-ahead-of-point.md) |
|  | [A restore to a time before a copy was put back ended where the copy was taken](histories-restore-stops-at-fork.md) |
|  | [A keeper that had lost power kept the last commits of another history](histories-tail-of-another.md) |
|  | [A store of another history could be named as a source of pages, and expiry trusted forgotten timelines](histories-unchecked-store.md) |
|  | [Some waits of a statement ignored cancel requests, and some queues made an outage last for minutes](waits-deaf-to-cancel.md) |
|  | [`backup` waited for a hung local disk for ever, and a keeper did not start beside one](waits-hung-local-disk.md) |
|  | [A statement that spilled to a hung disk could not be ended, and kept its locks](waits-hung-spill.md) |
|  | [A build never ended beside writers whose timeout cut every wait short](waits-impatient-writers.md) |
|  | [A new machine with an old name was a hidden store, or kept a dead keeper from being replaced](roster-name-at-another-address.md) |
|  | [A drained store joined again if its address had a second name, and deleting its directory lost data](roster-removed-store-joined-again.md) |
|  | [After a copy was put back, a drained store got shards again, and the copy's stores refused to start](roster-stores-of-an-abandoned-history.md) |
|  | [A drained machine that booted without its directory joined again, or took its successor's name](roster-drained-machine-booted-empty.md) |
|  | [A drained directory got its successor's shards](roster-removed-directory-in-a-successors-place.md) |
|  | [A store that an older primary had drained was listed again, or joined under another name](roster-drained-under-an-older-primary.md) |
|  | [A store that was never removed was refused for good after one boot without its disk](roster-successor-without-a-birth.md) |
|  | [A primary whose former name was still listed handed over to itself](roster-primary-handed-over-to-itself.md) |
|  | [After the wall clock was set back, `status` hid a blocker, and a dead client kept its locks](sql-durations-from-the-wall-clock.md) |
|  | [A node that was gone for good kept the cluster Degraded, and no command removed it](roster-node-gone-for-good.md) |
|  | [An old record in etcd brought a forgotten node back for good](roster-forgotten-node-came-back.md) |
|  | [`status` hid a dead node that had been forgotten and had come back](roster-returned-node-hidden.md) |
|  | [After a restore, the database nodes brought the old cluster's nodes into the new one](roster-of-the-old-cluster.md) |
|  | [`drain-storage` struck off a store that had shards, drained one that was not named, and hid a keeper](roster-struck-off-wrongly.md) |
|  | [A released parent that had missed a split left keys without a leaf](missed-split.md) |
|  | [After a change of the secret, every command warned that a removed node's record was forged](roster-removed-node-passed-for-forged.md) |
|  | [Numbers came twice if others drew between an ALTER SEQUENCE and its setval](txn-alter-sequence-let-others-draw.md) |
|  | [Above READ COMMITTED, a unique key still gave `23505` at once while its row was being changed](sql-unique-key-with-one-snapshot.md) |
|  | [A row that was copied twice in one fold counted as changed](txn-row-copied-twice-in-a-fold.md) |
|  | [CREATE INDEX behind a TRUNCATE failed beside a fold that damage had stopped](txn-index-behind-a-stopped-fold.md) |
|  | [A new password closed the sessions of a user who was not in its way](security-password-closed-sessions.md) |
|  | [Bulk writers were held for a build that was behind with the log of other tables](txn-held-for-other-tables.md) |
|  | [A query that failed before it ran did not fix the transaction's modes](sql-failed-query-did-not-count.md) |
|  | [A scan of long rows at an older snapshot did not end](txn-long-rows-at-an-old-snapshot.md) |
|  | [A bulk write whose snapshot had seen a fold took quadratic time](txn-bulk-write-after-a-fold-was-quadratic.md) |
|  | [While the keepers' disks hung, one TRUNCATE stopped every read](txn-one-truncate-stopped-every-read.md) |
|  | [A session that had met an undurable row could read nothing any more](txn-refused-session-read-no-more.md) |
|  | [An INSERT was silent for 7.8 s while the keepers' disks hung](txn-waited-twice-for-hung-disks.md) |
|  | [A resumed backup on several servers never ended](backup-resumed-for-ever.md) |
|  | [`status` said Healthy without having asked a keeper that had just died](status-unlisted-storage-node.md) |
|  | [A keeper whose log-limit was smaller than one commit never caught up](log-commit-larger-than-a-keepers-limit.md) |
|  | [The simulation demanded more of a cluster with a damaged disk than of a sound one](simulation-damage-raised-what-was-owed.md) |
|  | [The simulation called a true 23505 wrong, because the server stopped just after it](simulation-fair-error-before-a-stop.md) |
|  | [The simulation demanded steady service of a primary that had to give way](simulation-service-of-a-doomed-primary.md) |
|  | [A crowd of waiting TRUNCATEs stopped the whole primary](txn-a-crowd-in-the-deadlock-search.md) |
|  | [A crowd of 10,000 connections got 53200 now and then](memory-a-crowd-at-the-ceiling.md) |
|  | [Schema changes that gave up in front of waiting readers stopped the whole primary](txn-readers-behind-a-queue.md) |
|  | [A restored cluster lists the old nodes if a database directory comes from `8dac77e`](roster-without-an-id.md) |
|  | [`status` could not show which nodes had been upgraded](status-one-version-for-all.md) |
|  | [Beside a switchover, `verify` called a sound log damaged](verify-beside-a-switchover.md) |
|  | [`verify` did not read the newest log from disk](verify-cached-log.md) |
|  | [`status` stayed Healthy when a keeper's log was gone](verify-log-gone-and-healthy.md) |
|  | [`verify` passed although every stored copy of a page was quarantined](verify-quarantined-copies.md) |
|  | [Each `verify` mended only some of a damaged log](verify-wide-damage.md) |
|  | [The simulation's operator vouched too readily](simulation-operator-vouched-too-readily.md) |
|  | [A body that computed left other threads' commits in doubt](library-body-that-computes.md) |
|  | [`verify` did not check a keeper's file `head`](verify-head.md) |
|  | [Binary COPY refused another database's array of an enum](wire-binary-arrays-of-an-enum.md) |
|  | [Without io_uring, sessions ended without `57P01`](wire-last-words-without-io-uring.md) |
|  | [One bulk write ended listeners that were not behind](wire-notifications-of-a-bulk-write.md) |
|  | [asyncpg could not send or read a table's row type](wire-row-types-in-asyncpg.md) |
|  | [Promises about memory that had been narrowed, and old doubts about folds](limits-that-were-narrowed.md) |
|  | [A second bulk commit disconnected a listener that had read everything](wire-second-bulk-commit.md) |
|  | [pg_type had a name twice](wire-type-name-twice.md) |
|  | [Two simulated stories failed once their schedules had moved](simulation-two-schedules.md) |
|  | [An outage refused PgBouncer's DISCARD ALL, and the next client's rows vanished](clients-refused-discard-all.md) |
|  | [A PREPARE that got `53000` existed](clients-refused-prepare.md) |
|  | [A primary that crawled could stay for an hour if its standby had crawled too](failover-standby-that-has-crawled.md) |
|  | [A new listener neither read a commit nor heard of it](notify-new-listener-missed-a-commit.md) |
|  | [A COMMIT that got `53000` had sent its NOTIFY](notify-refused-but-delivered.md) |
|  | [`UNLISTEN *; LISTEN jobs` in one transaction lost notifications](notify-renewal-lost-notifications.md) |
|  | [An index that a trigger had spoiled under 0.3.0 stayed in use](repair-index-spoiled-by-a-trigger.md) |
|  | [With a zone lost, one frozen store stopped all commits within a second](store-charged-for-the-whole-log.md) |
|  | [A standby that was a few seconds behind started cold](standby-cold-for-a-few-seconds.md) |
|  | [`release-page` kept a damaged short column, and said that no row was lost](repair-kept-a-damaged-short-column.md) |

## Bugs of 0.5.0

| Bug | What went wrong |
|---|---|
|  | [A reader of a `security_barrier` view found hidden values through errors](barrier-view-leaked-through-errors.md) |
|  | [Any member of a group could take all of the group's privileges away](drop-owned-stripped-the-group.md) |
|  | [`pg_dump` beside a migration had the new schema with the old rows](dump-beside-a-migration.md) |
|  | [Four kinds of dump did not restore](dumps-that-did-not-restore.md) |
|  | [A stream skipped a write if its slot had confirmed a snapshot's position](feed-confirmed-position-of-a-snapshot.md) |
|  | [A stream that failed withheld the sound commits before the failure](feed-failure-withheld-sound-commits.md) |
|  | [A subscriber never got a long value that an update wrote again](feed-long-value-never-sent.md) |
|  | [A stream was refused beside large commits, or stopped at a long prefix](feed-stopped-for-no-reason.md) |
|  | [Expiry on one disk freed the log of another that it could not tell from it](backup-expiry-on-an-unknown-disk.md) |
|  | [A host whose name ends in a digit was taken for a time](backup-host-taken-for-a-time.md) |
|  | [The check after an upgrade stopped inserts, slowed a failover, or never ended](upgrade-check-stopped-service.md) |
|  | [The upgrade bound a name to a namesake, or left it to miss a rename](upgrade-guessed-what-a-name-means.md) |
|  | [The catalog gave text columns a collation that DDL refuses](sql-default-collation-had-a-locale.md) |
|  | [Among many storage nodes, an order never ended, another ended too soon, and a cut stopped all writes](store-limits-of-large-clusters.md) |
|  | [A refusal or a cancel request took a BEGIN away, and the statements behind it committed one by one](clients-begin-taken-away.md) |
|  | [The loss of a transaction went to a driver's own statement, and the application never heard of it](clients-loss-went-to-housekeeping.md) |
|  | [A statement whose Parse was refused got 26000 for good](clients-refused-parse-was-forgotten.md) |
|  | [Requests behind a COPY, or behind a Close in an outage, were never answered](clients-requests-never-answered.md) |
|  | [A terminated session committed at its Sync, and counted as idle there](clients-sync-was-no-statement.md) |
|  | [A client that had closed its connection kept its locks and committed, if its statements were short](closed-client-with-short-statements.md) |
|  | [A short payment through a gateway got `08007` for the sake of other replies](commit-lost-its-replies.md) |
|  | [A COMMIT that had taken effect ended in `57P01`](farewell-behind-a-commit.md) |
|  | [A gateway that had paused closed its clients that were in the way of others](farewell-through-an-unheard-gateway.md) |
|  | [A gateway's session reported a lost implicit transaction unasked](gateway-error-sent-unasked.md) |
|  | [A busy machine moved the lead between two nodes that shared it](handover-on-a-shared-machine.md) |
|  | [A restore could not reach a clean stop during which the keepers had stalled](log-last-tick-of-a-slow-stop.md) |
|  | [A refill brought pages of an abandoned history (pool-1)](refill-from-another-history.md) |
|  | [An upgrade showed outdated generated values, and hid domains that it could not judge](repair-generated-value-before-its-check.md) |
|  | [Replies that were written were thrown away when the server closed](replies-cut-at-the-close.md) |
|  | [A restore followed a log that had been given up (ops-1)](restore-followed-a-fork.md) |
|  | [A switchover closed sessions for the sake of a limit on connections](resumed-session-lost-its-place.md) |
|  | [A resumed session differed from the one that it continued](resumed-session-was-another.md) |
|  | [Saved sessions took the primary beyond its memory, and broke the link of others](saved-sessions-took-memory.md) |
|  | [Two false alarms of the simulation, and three excuses that were too wide](simulation-false-alarms-of-late-clients.md) |
|  | [A record joined the transaction of an exported snapshot, and its rows were rolled back](sql-record-joined-an-export.md) |
|  | [ROLLBACK TO or an exception block saved a transaction that a full log had refused](sql-savepoint-saved-a-refused-transaction.md) |
|  | [A unique index judged rows by other keys than its definition gave](sql-unique-index-and-later-overload.md) |
|  | [`status` named a crawl in place of what the operator had to do](status-crawl-hid-the-cause.md) |
|  | [Through a gateway, what was terminated or cancelled ran again](terminated-session-resumed.md) |
|  | [Some of the tests' nodes got a hundredth of the processor that the others got](tests-nodes-starved-in-a-shared-session.md) |
|  | [One second of batches could be half a minute of a build](txn-a-second-of-batches.md) |
|  | [A restored cluster gave out the id of a dropped tree again](txn-restored-cluster-reused-tree-ids.md) |
|  | [Nodes that knew better were not heard, and stores ended themselves (log-1, log-2, ops-4)](witnesses-were-not-heard.md) |
|  | [A refusal closed held cursors that it had nothing to do with, and leaves a refused unlock in effect](clients-refusal-closed-held-cursors.md) |
|  | [Admitted clients got "out of memory" for a payment, and the memory did not come back](crowds-without-memory.md) |
|  | [A gateway that stopped closed a pipeline's open transaction without its 5 s](drain-closed-a-flushed-transaction.md) |
|  | [After 512 starts of gateways within ten minutes, no new gateway served anybody](gateways-ran-out-of-outcomes.md) |
|  | [A keeper stopped when the sync of a directory found the disk full](log-sync-on-a-full-disk.md) |
|  | [Each user that had ever logged in kept 13 KiB](memory-of-users-that-had-gone.md) |
|  | [Clients could end a gateway whose limit was raised](no-mapping-for-a-stack.md) |
|  | [A transaction that was open without BEGIN queued behind its own waiters](open-transaction-queued-again.md) |
|  | [A storage node stopped with "Invalid argument" on large sectors](sectors-above-4-kib.md) |
|  | [A standby crashed when its readers met rows that were changing](standby-dropped-a-pinned-slice.md) |
|  | [A switchover failed short transactions that were chained, or that waited for a second connection](switchover-failed-short-transactions.md) |
|  | [Without a storage majority, requests in flight each waited 3.9 s in turn](txn-requests-in-flight-waited-in-turn.md) |
|  | [`release-page` kept a value that was computed from damage, and said that no row was lost](repair-kept-a-computed-value.md) |
|  | [A repair that was interrupted after its commit never named the rows that it had deleted](repair-report-was-lost.md) |
|  | [`--accept-loss` ignored a partition's bounds, and could not call a rule's function](repair-rules-of-kept-rows.md) |
|  | [An update that the stores had skipped was lost with the last cache (narrowed, still open)](repair-skipped-update-was-lost.md) |
|  | [Plain writes ended a quarantine, and `repair-table` called a doubtful table whole](repair-writes-erased-the-evidence.md) |
