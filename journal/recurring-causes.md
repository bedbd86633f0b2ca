# The causes that recur

[bugs/](bugs/README.md) has over 600 files. Most of the serious ones have one of the ten causes below. They were grouped by their titles and by the entries that they led to, and were not counted.
Each section ends with the question to ask of a new change.

## A fact was inferred, because nobody had recorded it

The code concluded something from the absence of a file, from a name or from a clock. Each fix taught it one more case, and the class came back.

- A backup without a label passed for unfinished, and [was overwritten](bugs/backup-overwritten-without-a-label.md). Now [a mark says so](proof-before-destroying.md).
- A node was known by its address, so [a drained store joined again under a second name](bugs/roster-removed-store-joined-again.md). Now [a directory has an id](node-identity.md).
- The time of a commit was worked out from the keepers' stamps, and [one slow clock took a restore too far](bugs/backup-05-one-slow-clock.md). Now [the log holds the time](time-in-the-log.md).
- `release-page` [guessed which table a leaf belongs to](bugs/store-release-guessed-whose-leaf.md). Now [a leaf names its tree](repair-by-rebuilding.md).

*When the third fix lands in one place, which fact was never written down?*

## Something that can be rolled back was taken as permission

Disks, etcd and backups can all come back in an older state. An old copy says less than the truth, so it can prove that something has happened, but never that nothing has.

- [An old record in etcd confirmed former keepers](bugs/log-old-record-confirmed-former-keepers.md), and [`--trust-disk` counted a second time](bugs/log-trust-disk-counted-twice.md).
- [A second restore mixed two histories](bugs/backup-01-restored-twice.md), and [a lost slot came back to life](bugs/feed-lost-slot-came-back.md).

The rule is now that [records only forbid](records-only-forbid.md), also [when they arrive late](late-evidence.md). *What if this file is yesterday's?*

## Silence passed for health

A check reported success because nothing had complained, although it had not looked.

- `status` said Healthy [of nodes that it had not asked](bugs/status-nodes-that-etcd-has-forgotten.md), and [while a store could not write a byte](bugs/store-07-healthy-with-a-full-disk.md).
- `verify` [did not read the newest log from disk](bugs/verify-cached-log.md), and `check-backup` [passed with two of three copies ruined](bugs/backup-15-check-overlooked-damage.md).
- `backup --to s3://...` [made a local directory, and exited with 0](bugs/backup-address-taken-for-a-path.md).

*What positive evidence does this success rest on?*

## Somebody learned of a commit that was not durable yet

Locks are [released before the log confirms a commit](early-lock-release.md). So every way in which a client can learn something must wait for the log, and every refusal must undo all that the client never heard of.

- [A handler caught an outage, and commits were then acknowledged early](bugs/gate-caught-refusal.md).
- [An exporter that went by `pg_locks` skipped rows](bugs/txn-exporter-skipped-rows.md). Now [a look at others raises a floor under all snapshots](snapshot-floor.md).
- [A refused PREPARE existed](bugs/clients-refused-prepare.md), and [a refused advisory lock was kept](bugs/gate-refused-advisory-lock.md). Five owners each had an undo of their own. Now [a session's state is one value](session-profile.md).

*Can this path tell a client anything without passing the gate?*

## The world changed during a wait

Code looked something up, waited for a lock or a page, and went on with what it had seen before.

- [Another row had taken the key](bugs/txn-03-reused-primary-key.md), and [a join mixed the old row with the new](bugs/sql-join-mixed-two-versions.md). See [rows after a wait](rows-after-a-wait.md).
- [A bound write missed a new unique index](bugs/sql-bound-write-missed-an-index.md), and [a sequence got a new counter meanwhile](bugs/txn-counter-replaced-during-a-wait.md).

*After each wait, which earlier findings still hold?*

## A stored definition was read again, and meant something else

Views, checks, defaults and prepared statements are kept as text. A rename, a new column or a new overload then changes what the text means.

- [ALTER TYPE changed a check](bugs/txn-10-alter-type-literals.md), [a restored view called another function](bugs/sql-restored-view-calls-another-function.md), and [a name in a literal missed a rename](bugs/sql-names-in-literals.md).
- [Stored rows changed with their table's columns](bugs/sql-stored-rows-after-a-change-of-type.md). After many fixes, [such definitions are refused](no-table-rows-in-definitions.md).

*Is the meaning stored, or only the words?*

## A second path did not keep the first one's rules

A fast path, a cascade, a gateway or a restore did the same job as an older path, and lacked one of its checks.

- [A cascade ran the child's expressions with the caller's rights](bugs/rights-cascade-ran-as-the-caller.md). Now there is [one scope for acting as an owner](owner-scope.md).
- [A gateway's session outlived NOLOGIN](bugs/gateway-session-outlived-nologin.md), and [a terminated one was resumed](bugs/terminated-session-resumed.md).
- [A restore stored an encrypted backup in the clear](bugs/backup-keys-not-asked-for.md), and [a parameter lost its domain's check](bugs/sql-parameter-lost-its-domain.md).

*Does the rule have one owner that no caller can avoid? Do the old tests run through the new path?*

## A part that hung was not a part that had died

Faults that end quickly were handled from the start. A disk that hangs, a full disk, a narrow link and a frozen process were not, since the part still counted as present.

- [A backup server's hung disk stopped all writes](bugs/backup-02-server-with-hung-disk.md), and so did [the primary's own](bugs/promises-02-hung-disk-stopped-commits.md).
- [A keeper whose disk hung counted as room](bugs/log-hung-keeper-counted-on.md), and [one DELETE on a slow link deposed the primary](bugs/log-05-large-group-on-a-slow-link.md).
- [Some waits ignored a cancel request](bugs/waits-deaf-to-cancel.md). `tools/check-waits` now demands a deadline or a reason for each wait.

*Why does this wait end, if the other side neither answers nor fails?*

## A client's input had no bound

A small request caused work, depth or memory out of all proportion.

- [Nested function bodies overflowed the stack](bugs/security-03-nested-function-bodies.md), and [a few hundred bytes of SET exhausted the machine's memory](bugs/security-04-multiple-assignment.md).
- [Strangers took memory before they had logged in](bugs/security-08-strangers-take-memory.md). Counting by hand kept missing places, so [the heap itself now counts](counting-in-the-heap.md).

*What is the largest input, and who is charged for it?*

## An upgrade trusted what the old version had stored

A fix changed what a function returns or what a role may do, and the data that the old code had written stayed as it was.

- [An index on a mended expression missed rows](bugs/repair-expression-changed-its-value.md), and [a former writer could become a superuser](bugs/rights-upgraded-writer-became-a-superuser.md).
- Lists of what to check again were never complete. So the upgrade now [trusts no earlier version](trusting-no-earlier-version.md), and reads every table once.

*What has the bug left on users' disks?*

## What found them

[Random faults](bugs-found-by-faults.md) found few of these. Most came from [reading the code behind one promise](bugs-found-in-review.md), from letting two features meet, and from testing each fix by somebody who had not written it.
The judges had blind spots too: the simulation [could not see faults that last](bugs/simulation-blind-to-lasting-faults.md), and only [planted bugs](checking-the-log.md) showed how weak its first version was.
