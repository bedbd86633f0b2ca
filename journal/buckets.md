# Backups and the archive in a bucket

## The problem

Backups on separate machines needed servers of their own, nine for the reference ledger, and nothing outlived the region. Object storage has no append, rename or lock, and some services ignore conditional puts.
A storage node must be able to write there, and yet be unable to destroy a backup.

## Decisions

**One store of blobs below the repository.** The rules of resuming, bases and expiry took most of two releases to get right, so they had to stay written once. They need to replace and remove small files.
A bucket does that with generations of a name, and so `backup` needs no right to delete. It costs one listing before each read or write of a small file.
The file `history` is replaced about twice for each piece, so its writer lists only what follows the generation that it wrote last.

**Versions alone do not keep Z2.** A node that may put can overwrite, and a plain GET then returns its object. Since no key is written twice, a second version is never right, so readers list versions and take the first since the last deletion.
That also keeps an overwritten backup restorable with no work by the operator.

**The command stays the only part, and the stores upload its pieces.** Making each store a part, as a backup server is, would have tied a backup to the stores of its day, and needed every store to be able to write labels.
Now a store's policy allows only `pages-*`. The price is that the redo of the backup's duration passes through the command.

**Nobody elects the archive's uploader.** Any keeper uploads log that has waited too long, and yields to a lower rank. The others download each object and compare it with their own log. Trusting the listing would save two downloads,
but one keeper could then have log freed that the bucket lacks. Objects are sent one after the other, with their parts in parallel. Several at once could leave a hole before the last one when the region is lost, which a restore must take for damage.

**Heads in the archive.** A keeper that forged its copy of the log could leave out a DROP USER. Comparing keepers' copies would triple what a restore reads, and a bucket has one copy. Each keeper now archives the signed heads that it witnesses, which costs nothing that shows.

## What failed

- At first an uploader yielded only when another had got further. In the simulation two that began together then stayed in step, and the archive had the log twice.
- libcurl sends a request again by itself when a kept connection closes before any answer. A proxy that loses answers showed keys written twice. Puts are no longer rewound, and empty ones take a new connection.
- The test of paged listings found an older bug: a directory whose listing failed was taken for one without a backup, so expiry could have removed that backup's base. Backup servers had hidden it, since other servers answered.

## Measured

[The figures](../docs/performance.md#backups-and-the-archive) are 87% of a directory's rate for a backup, and 91% for a restore. The backup's command took 34 MiB either way, and the restore 507 MiB instead of 396.

**The restore's memory** was the sum of each thread's own peak, which the allocator keeps. Each figure is of three restores of a ledger at scale 2048, on a busy machine.

| | From a directory, MiB | From a bucket, MiB | CPU s |
|---|---|---|---|
| Ten extents at once | 446 to 472 | 496 to 553 | 2.4 |
| With the pieces' buffers mapped apart | 437 to 505 | 522 to 559 | 2.6 |
| With freed memory kept for 0.1 s, and not 5 | 427 to 483 | 524 to 551 | 2.7 |
| With none kept | 336 to 347 | 356 to 405 | 4.1 to 5.1 |
| **From a bucket six at once, each over three connections** | 444 to 460 | 310 to 339 | 2.9 |

On 12 idle cores, six such restores took 1.8 to 2.2 s from either place, in 321 to 338 MiB from the bucket.
We had guessed that the slow downloads held more pieces at once, but a piece takes no more room than its pages do afterwards.

HTTPS is tested against MinIO with a private authority, and with a wrong one, none, and a wrong name.

A backup, an expiry, a check and a restore with the archive were also run once against SeaweedFS and Garage, and passed. Garage lists no versions, and each command warned of that.

## Not tried

No service but local ones was reachable, so nothing here is measured with a real one's latency. One object at a time, of up to 64 MiB of log, keeps up with 211 MB/s only if each takes under 0.3 s.
