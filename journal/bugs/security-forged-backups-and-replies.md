# A forged backup, or a storage node or backup server that lied, crashed a command or kept it going

## How it showed

Found by their fixer.
Two new fuzzers alter true files and true messages, in a program whose checksums are all the same. `backup_files` found the first two of
these. `storage_replies` found nothing, and the rest came from reading what they run.

- A label with another size of blocks made `restore` divide by zero or fail a CHECK.
- A segment whose index claimed gigabytes made `restore` and `check-backup`, and so a backup server, allocate them. So did any file of that length.
- `restore` put images into the new store unopened, and failed a CHECK on a long one.
- An archive file made of headers that each claim all the rest took quadratic time.
- A backup server could list a name such as `../x`, which expiry then used on the other servers. It could make a restore end at any position, send times
  whose differences overflow, and a list that takes eight times its size in memory.
- A keeper that claimed an endless log kept `verify` going, and one that named ever more members would keep `backup` and `verify` asking.
- A storage or memory node that gave an epoch in its status was taken for the primary.

## Cause

These readers took a fitting checksum, or a peer's role, as proof that the content was sane.

## Fix

Each size, layout, name, position and time is bounded where it is decoded. No whole file of over 384 MiB is read. `verify` reads at most 4 GiB of the
log that only one keeper has, at either end. Only a database node can be the primary.

A backup server that keeps saying that it is working, or keeps reporting progress, holds a command for as long as it does. Nothing tells it from a
slow one. Interrupt the command.

## Tests

`src/backup/forgery_test.cc`, `AStorageNodeThatClaimsAnEpochIsNotTakenForThePrimary`, and the corpora of the two fuzzers.

## Cost

A restore opens every image once. It has not been measured how much longer that takes.
