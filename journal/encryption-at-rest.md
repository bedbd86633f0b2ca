# How is data encrypted at rest?

**In place, by AES-256-XTS, under a key for each directory that the master key wraps.** [The design](../docs/internals/encryption.md) has the result.

## The problem

`grep` found a card number in the log, the pages and the temporary files. Stores apply redo, so they must see plain text, and encrypting on the primary was never possible.
The hard part is not the cipher. Our nodes repair themselves, so anything that makes good data look damaged makes them destroy it.

## Choices

The options that were not chosen were only reasoned about, unless the table says otherwise.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Which cipher? | XTS | A counter mode by the log's position reuses its key stream, since the last sector is written again as it fills, and positions recur after a cut. GCM needs room for a nonce and a tag in each sector, which changes every layout |
| How large is a unit? | 4,096 bytes | We first assumed that a torn write needs units of 512. It does not: XTS has no diffusion beyond 16 bytes. The larger unit sets the tweak an eighth as often |
| What is a segment's tweak? | Its index and the block | The design said that it must not depend on the name, since files are renamed for reuse. But what a reused file holds is invalid anyway. With the offset alone, all segments would share their tweaks, and equal bytes would show |
| Where does the data key lie? | In `log` and in `pages` | One key in the node's directory gets lost when the log has a disk of its own and moves. A header in each file adds a write that must be durable first, and a rotation would touch every segment |
| How does a directory show that it is encrypted? | By a third file, with a hash of the data key | Without it, a directory whose key files were left behind looks like a plain one that is all damaged. So does one that was given a neighbour's key files |
| How does a new key reach the nodes? | Each reads its own file or command again | A key that the command sends would wrap the data keys while the node's own file still has the old one, and the next start would fail |
| Are temporary files always encrypted? | Only with the setting | We built it for all at first, so that no database node could be forgotten. But all would pay for it, and the tests of damaged temporary files could no longer aim at a value. `status` names a forgotten node instead |

Each file has its wrapped key eight times. The simulation flips up to 30 bits in a node's files at once, choosing a file first, and two small copies would often both be hit.

## What it costs

**About 1% of the rate by the medians, which is less than the noise, and up to 0.6 us of the storage nodes' CPU time for a transaction.** We wanted to keep at least 95% of the rate.
The parts `plain` and `at-rest` of `bench/main_job/figures` ran e042a16e three times each, on fresh data at scale 1024, on a 32-core machine that did nothing else. [The method](figures-of-0.5.0.md#method) has the rest.

| | Without a key | With `--master-key-file` | Ratio of the medians |
|---|---|---|---|
| 256 connections with 16 in flight, thousands a second | 466; 446; 475 | 454; 477; 461 | 0.99 |
| Their p99, ms | 18.4; 18.9; 17.7 | 17.7; 16.4; 20.2 | |
| The storage nodes' us for a transaction | 5.2; 5.0; 4.5 | 5.4; 5.0; 5.0 | 1.00 |
| pgbench with 1,280 clients, thousands a second | 275; 236; 259 | 256; 266; 211 | 0.99 |
| Its p99, ms | 9.4; 12.1; 14.7 | 10.7; 10.4; 13.7 | |
| The storage nodes' us for a transaction | 5.9; 6.4; 5.8 | 6.5; 6.4; 6.2 | 1.08 |
| Loading, s | 8; 9; 7 | 8; 9; 8 | |

Run by run, the pipelined load kept 97%, 107% and 97%. pgbench kept 93%, 113% and 81%, so three runs of 6 s cannot show that it stays above 95%. Reads from storage, as in a refill, were not timed.

## The review

Somebody who wrote none of it read the keys, the files' layer, the formats of backups and of the archive, and each place that opens a file for writing. It was no cryptanalysis.

| Question | Finding |
|---|---|
| Is a key used twice with one nonce? | No. Wrapping draws a nonce of 96 bits. At ten chunks a second, a master key wraps 2^32 keys, the usual limit for random nonces, in 13 years. Each file or chunk of a backup draws its key, `seal` asserts that the parts ascend, and a key that has been read back cannot seal. Random bytes come from the system |
| Is XTS used soundly? | Yes. Its two keys are independent, and no two units under one data key share a tweak, except in the course of time. A copy of a directory shares the key with its original. The design says what that shows |
| Can a wrong key pass for damage? | No path was found. The key's id lies under a checksum of its own, both directories are checked before either is opened, and no caller takes `not_permitted` for unreadable. A start with a wrong key left each file's hash as it was. With a wrong file, `upgrade` and `backup` refused |
| Can a missing key go unnoticed? | It could in [two commands](bugs/backup-keys-not-asked-for.md), which are mended. It still can in a node with an empty directory: see below |
| Does a row reach a file in the clear? | A marked value was posted in rows, defaults, checks, comments, passwords, a subscription's connection, failing and slow statements, a spilled sort and an index's build. It was in no file of the cluster, its messages and etcd included. By reading, a subscription that stops prints its error, which can quote a value. The guide now says so |
| What does compression show? | The archive is compressed before it is encrypted, so sizes tell how alike the rows of one section are. That matters only against somebody who can both post rows and list the bucket |
| What is not authenticated? | A node's disk, as the design says. Also the fact that a backup's file is encrypted: a reader takes a plain one in its place, since a chain may begin before the key |

**The weak point is that each node decides for itself.** The cluster has no setting that says that it is encrypted. A keeper with an empty directory and without the setting joined an encrypted cluster, copied all rows
in the clear, and uploaded plain objects to the bucket. `status` named it, but said Healthy. That is also how encryption is turned off, so the cure was [for the cluster to remember it](bugs/plain-node-joined-an-encrypted-cluster.md).

Then the features were made to meet, on real processes with MinIO and the guide's two policies. Under payments, two to four of these began at once, again and again: a backup, an expiry, an upgrade or its way back,
`rotate-key`, the kill of one node or of all, and faults in 15% of the requests to the bucket. In the end all nodes were killed, and the bucket was restored: as backed up, to a time, and to its end.
Each restore had every payment that had been acknowledged before its time, and none that was refused or sent after it. No object showed the marked value.
A keeper whose log was replaced by an older copy during the exec lost its vote, and with another one away the cluster waited. What did fail was [the upgrade's pause, and the archive after it](bugs/upgrade-waited-for-the-archive.md),
and [the end of a backup](bugs/backup-cancelled-its-own-upload.md).
