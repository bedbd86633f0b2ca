# Backups

**In short.** A backup is page images that were copied at different times, with the redo that was written meanwhile. The
machines that keep it fetch it from all stores at once. A restore sorts the redo by extent and builds each page once.
This overturns the first design, in which a backup was one more page store. [docs/guide/backup.md](../docs/guide/backup.md) describes
its use, and [docs/internals/backup-format.md](../docs/internals/backup-format.md) its files.

## Problem

A backup must hold the whole database as of one moment, while commits go on and nodes fail, and the cluster should hold
nothing back for it. The first design ran a page store inside the command, let it copy all extents while it followed the
log, and stopped it. That needed no format of its own, and it worked at 6 GiB. Trials from outside showed that it could
not work at 1.5 TB:

- It copied one extent at a time, at 64 MiB a second, which is 6.5 hours.
- It had to *apply* the whole log in one process, over all extents. With 45,000 extents and 12 MB of log a second it fell
  behind, and then did what a store does: it threw everything away and began again.
- A restore fed the archive to the same store, through its buffer and its flusher. An hour of archive would have taken 17.
- Every keeper had to take all the pages, and one machine had to carry and hold the whole backup.

We had turned down images with the log in between, because "the backup holds hours of log, and every restore replays it".
That was the wrong guess. The log of half an hour is 3% of the pages, and recording it costs far less than applying it.

## How to get a consistent copy

These options were reasoned about. Only the first and the last were built.

| Option | |
|---|---|
| One more page store | See above |
| A page store for each range of shards, on several machines | It still applies all redo, and writes each page several times. The backup's format would be the store's, which changes |
| Each store pins its files and sends them | Its disk grows for as long as the slowest machine takes, the backup dies with that store, and the stores' positions differ, so redo is needed anyway |
| Every page as of one position | The stores would have to keep an hour of history for it. If they come to keep history anyway, this is the special case in which all pieces have one `as of` and there is no redo |
| **Images from any time, and the redo meanwhile** | The stores hold nothing for it. Each extent is a unit of work that any of its three holders can do |

**Progress is the list of files.** Each piece has its extent and its position in its name, and gets that name after its
sync. A separate record of progress would have been one more thing to keep in step with the files after a crash.

**When the log is lost.** The keepers keep log for a backup only while they have room, since it must never stop payments.
So a backup that was stopped for long has a gap in its redo. Its pieces are then exactly what the base of an incremental
backup is, and the same request brings them up to date. That is no cheaper than a fresh copy for pages that change all
the time. Filling the gap from the archive would be, but not every cluster has one, and it was not built.

**The end is taken from the keepers**, after the last piece. The newest version among the pages looks like enough, and
is not: a page that is missing from a piece may have been freed after all of them.

**An incremental backup lists the pages that it leaves to its base**, with their versions, at 20 bytes each. Listing the
freed pages instead would be smaller, but a store may forget those. With versions, a wrong base is also an error and
not an old page.

## Where the pieces go

| Option | |
|---|---|
| The stores write to a shared file system or an object store | It needs a service that the user may not have, and gives every store the power to overwrite backups. A directory on such a file system still works as a place |
| The operator runs one command on each backup machine | They must agree on one end, and a restore needs something that serves the pieces anyway |
| **Backup servers that pull their shards** | The command carries nothing. The same code runs inside the command for a local directory |

The server's calls are whole operations, such as "the pages of this extent" and "these shards of this file of the
archive", and not reads of bytes. So the bases of an incremental backup are merged, and the archive is filtered, before
anything travels. A backup was at first not replicated among the servers; [now it can be](losing-a-backup-server.md).

## Restoring

Redo is sorted by extent, through a temporary file, and each extent is then built from its piece and its own redo. This
is the single-pass restore of Sauer, Graefe and Härder. No sorting by page is needed, since the 2,048 pages of an extent
fit in memory, and its redo is already in order.

On a busy machine, one task sorted 220 to 240 MiB of payments' redo a second. With four, and room reserved for each
excerpt, it was 310 to 490. The whole restore of 325 MiB of pages and 512 MiB of archive went from 5.2 s, under a
profiler, to between 3.0 and 3.5 s. What remains is mostly the search for each record's key in its page.

## Who archives the log

A separate archiver would have to be up, or the log would be freed past it. Letting it pin the log would make it one
more node whose death stops writes. Instead each keeper's node archives, and holds its own checkpoint back until it has.
Log is freed only up to a majority's checkpoint (R9), so a majority have then archived whatever is freed. The price is
three copies.

## Measured

One run of `bench/backups --seconds 16` on an idle machine of 32 cores: the standard rig with an archive, and 100,000
payments a second from 512 clients. Everything shared one disk. Each store read at most 192 MiB a second for it then.

| Step | Seconds | MiB | MiB a second | Payments' p99, ms | Longest wait, ms |
|---|---|---|---|---|---|
| Nothing | 15.0 | | | 13.8 | 29 |
| Full backup | 10.7 | 5,730 | 536 | 483 | 504 |
| Incremental backup | 10.5 | 5,848 | 559 | 18.5 | 34 |
| `verify`, of all three copies | 36.9 | 16,496 | 447 | 329 | 389 |
| `check-backup` | 3.2 | 5,499 | 1,728 | | |
| Restore onto three stores, each of which gets all | 15.4 | 5,499 | 357 | | |
| The same with 895 MiB of archive | 28.5 | | | | |

Payments kept their rate throughout, but **the aim of a p99 within 10 ms was missed**, even with nothing beside them. We
did not find what caused the waits of half a second [until later](backups-beside-payments.md). The two backups did the same work, since these payments had touched
nearly every page in between, and only one of them had such a wait. Since the rate had room to spare, a store now reads
160 MiB a second, or 480 for the rig at most. That has not been measured on an idle machine with payments. The
figures for `verify` cover only its first 16 s, and the run was ended by a time limit before its last audit.

**Replay.** Here the archive added 13.1 s, which is 68 MiB a second and **below the aim of 100 MB**. In a run at scale 1024
with six stores, 364 MiB added 3.4 s, which is 107. With 325 MiB of pages, 512 MiB were replayed in a restore that took 3.0 to
3.5 s in all. A short archive pays for opening every page that it touches, and a long one does not pay that again. But that
explains only a few of the 13 seconds, and we have not separated the rest from the noise of the disk.

A later profile showed more time in the kernel than in our code, much of it spent faulting in buffers that had just been given back. The
commands now keep freed memory for 5 s. A file of the archive is also cut up by shard as it is read, so that the tasks which sort it no
longer each read all of it. On a busy machine, 891 MiB then added 2.4 s to a restore at scale 1024, where they had added 4.6 s. On the
standard rig, 779 MiB were sorted in 1.3 s, and applying them vanished behind the writing of the pages: 15.5 s in all, and 15.9 s without an archive.

By reading, replay would have been the slower the more stores there were, since a server read and parsed the whole archive once for each.
It now does so once for all that ask within seconds of each other. Keeping the archive by shard on disk would need no cache, but
would put that work on the keepers.

The earlier run at scale 1024 sent its backups to three servers on the same machine, at 672 and 633 MiB a second, and both its
books balanced. The machine was short of CPU: p99 was 40 ms with nothing beside the payments, and during the two seconds of
each backup they fell to 28,600 a second and waited up to 2 s. Backup servers belong on other machines.

**At 1.5 TB**, by arithmetic alone, with 30 stores, links of 490 MB a second, and images that take about 1.4 TB:

| | Bound by | With three servers | With six |
|---|---|---|---|
| Backup | The servers' links | 16 min | 8 min |
| Restore | The servers' links, which carry each page three times | 48 min | 24 min |
| Comparing the copies | 160 MiB a second on each store | 14 min | 14 min |

**The number of extents.** For a trial, `storage_bench` was changed to have 52,000 extents of two pages each on three stores,
and to take backups. On a machine that was overloaded, with 1 MiB of log a second, a full backup took 54 s, an
incremental one 45 s, the check of that 2.8 s and its restore onto one store 5.2 s. So the files of a full-size ledger cost
about a minute by their number. With 11 MiB of log a second, the stores' own workers were saturated by such tiny extents.
The backup kept up with the log, and had copied 70% when the report ended after 100 s. It showed that a store which yielded
after each page sent almost nothing while its turns were long, so it now yields after each 128 KiB.

## What the simulation found

Within its first 64 seeds, `test/simulation/backup_test.cc` twice ended with a backup that was taken for complete and was
not. Looking for the cause showed two races, each of which has a test of its own now.

- An order to go on with a part took its label away, on the reasoning that a command gives orders only while the backup
  is incomplete. But an order can be held up on its way, and arrive after the end. An order now names the label that it
  may take away.
- A command was killed while its first orders were on their way. The next found no plan, made its own, and the servers
  ended up with one each. The first server now decides before the others are told.

It also found commits refused for more than ten seconds beside one frozen server. The two timeouts for a server's answer
had been swapped, so an append waited a minute. And since any failure made a keeper avoid a server for a while, two
harmless restarts had sent all three keepers to the third. They now avoid only a server that has hung.

Each of the 14 syncs in backups, the archive, expiry and the loading of a store was taken out in turn, and a test failed
each time. Of eight other bugs that were planted, three went unnoticed by the unit tests at first: an end that was too
early, an expiry that did not look again after marking, and chunks that were left in a file after a failed sync. Each
has a test now.

## What was left

The primary's walk of the trees in `verify` brought every page over its own link. [The stores now check the leaves](checking-leaves-on-the-stores.md).

## Bugs of the first design

The first two were found by review, before anyone ran into them.

- The end of the log was taken from the keeper with the highest adopted epoch. In the middle of a failover that can be
  one that is still fetching, so a backup could miss an acknowledged commit. It now chooses as an election does. The
  test came later ([bug 5 of the review](bugs-found-in-review.md)).
- Tree ids were made from the epoch, which starts again in a restored cluster. Its first new table would have
  overwritten an old one.
- At first nothing checked that all storage machines had restored the same backup; the operator was to compare the
  positions that they printed. That was worse than it seemed. The election takes the longest log, so one node with a
  later backup silently overruled the others, and brought back the very mistake that the restore was meant to undo. A
  log that has never had a writer now gets one only if all its keepers begin at one position (`62d8da6`). Backups of
  different databases that happen to end at the very same position would still pass.
- An archive file was read only as far as its first damaged chunk. One flipped bit in each node's copy, at three
  different places, made a restore fail though all of the log was there. In the last files it was worse: the restore
  ended early and succeeded. This was found by damaging a real cluster's archive in every way that `docs/guide/backup.md`
  names. The reader now looks for the next intact chunk, by the cluster's id and the checksum, and takes one as proof
  that the log went on. The price: a hole that a power cut leaves in the unsynced end of the longest copy is refused as
  well, so the error names a time that can still be restored. Stepping over a chunk by its size was only reasoned
  about; a lost sector takes the sizes with it.

## How the commands behave in detail

`backup` copies the pages from all storage nodes at once, and records the log meanwhile. It has every transaction that
was acknowledged before the command began, and all or none of each other one. It includes the users, and shares no file
with the cluster. Its size is that of the rows in the pages, and about 1.1 times the log that is written while it runs.
Pages that have been freed are not in it. It is not encrypted: protect it as you do the nodes' disks.

The checkpoint and commits never wait for a backup. Each storage node reads at most 160 MiB a second for it.

Put backups on another disk than the log's if you can, since their writes make each sync of the log wait. A backup that
shares the disk of a cluster made by `up` slows from over 400 MiB a second to about 200 as the log gets busy.
Likewise a storage node that keeps the log reads only half as fast for backups and
`verify` while the log is busy. [The journal](backups-beside-payments.md) has what payments feel.

**Incremental backups.** With `--incremental`, only the pages that have changed since the newest backup in the same
directory are copied. If the cluster has none there, the backup is a full one. `--base NAME` chooses another base in that
directory. To restore an incremental backup you name only that one, and its bases must still lie beside it under their
names. A symbolic link beside them, such as `latest`, can be restored from, but is never a base, and expiry neither counts it nor
touches what it leads to. If a base has lost a piece, or one is cut short, the machine that held it takes its share in full. Each machine also
reads what it leaves to the bases, and copies an extent in full if that is damaged. An incremental backup saves what did not change, so it saves little where every page is written every day.

**A local disk that hangs.** `backup`, `restore`, `check-backup` and `expire-backups` give up when their own machine's disks have not
answered for two minutes, and `backup` after 15 s if it cannot even make its directory. The work is done by a child process, which the
kernel may keep, with its lock on the directory, until that disk answers.

**After a fault.** A backup goes on by itself when a storage node, a backup server or the primary is lost. It gives up
when it has been able to copy nothing for two minutes, or when its disk is full. Then, and also if the command itself
was killed, **run the same command again**. It keeps what it has copied:

| How long it was stopped | What that costs |
|---|---|
| The keepers still have the log from where it stopped, which they keep for 15 minutes if they have room | The extents that were under way |
| They have freed that log | The pages that have changed since they were copied are fetched again |

A backup ends only if its destination takes the log before the keepers must free it.

A place that holds anything but an unfinished backup of this cluster is refused and left alone.

The keepers deal their files out to the servers, and pass over one that is down or full, or whose disk hangs. While three or more work, the
copies of one stretch of the log are on different servers. A keeper that has to pass over its own server writes that log to
two others. So with three servers or more, log is freed only when two of them have it. While only one works, it gets all the log, but
`status` names the archive and the keepers' logs fill, as if it were full.

`verify` has every storage node build every page that it holds, all nodes at once, which checks every checksum on the
way. Each also reads from its disk what a restart would need: the index of every run, both manifests, and a keeper's control file.
And it looks whether the files that it has open, of pages and of log, are still there.
They send only a checksum of each page, and the command compares those. They must agree unless the page changed
after the check began; a copy that could not be compared for that reason is counted apart. It does the same with the log that the keepers hold, whose newest 64 MiB they read from memory.
Of older or newer log that only one keeper holds, it reads at most 4 GiB.

Meanwhile the primary checks the trees, which holds up no transaction. It has the storage nodes check one copy of each leaf, again
all at once, and send an outline of 8 bytes: the leaf's tree and range of keys. It then walks the inner pages, and reads a leaf
only if its outline is not what its parent says, as after a split. For that time it needs 0.8 GiB more memory at 1.5 TB.
It also checks that each table and index has its tree, and each tree a root of its own.
The copies on memory nodes are not read: each is checked whenever it is used. Nor is a table compared with its indexes: that is
[`verify-rows`](../docs/guide/damaged-pages.md#tables-that-disagree-with-their-indexes).

It names each node that is damaged, differs or does not answer, and then exits with 1. A node repairs the damage that it
has found by itself, so a second run should pass. Pages may move meanwhile: an extent that has left a store before it was read
is checked again where it is then, and a node that an order has removed is not missed. A failover meanwhile ends it with 1 too, and with no verdict on the trees, and so does a primary that is silent for 30 s. On separate machines it takes `--config` instead of `--dir`.

## A layer of its own

Backups lay inside `storage`, though they were larger than the pool, and a reader of the page store could not tell what it needed of them.
It needs two things: a keeper archives its log, and a restored store asks the keepers whether they come from the same restore. Those are now
`storage/common/backup_hooks.h`, and the rest is `src/backup`. The library's users no longer link it.

`ArchivingFeed` stays in `storage`, since holding the log back until it is archived is the node's duty. A program that supplies no hooks gets ones that refuse.
Hooks that did nothing would have freed log that the cluster's setting says must be archived. Moving the restore's mark down into `storage` was
rejected, because it is a file in the backups' format, which would have had to move with it.
