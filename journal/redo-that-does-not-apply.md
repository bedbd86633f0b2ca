# Redo that does not apply

**In short.** A page whose redo does not apply is quarantined: it goes on as an ordinary image that carries a mark, and
whoever wants to use it is told the cause. [docs/internals/page-store.md](../docs/internals/page-store.md#redo-that-does-not-apply) is the guide.

## The problem

A store took every failure to build a page for damage to its disk. For a bad record in the log that was wrong in four ways.
All stores blamed their disks and asked each other for the page for ever. The page's extent could not be flushed, which
stopped its other 2,047 pages too. Its shard counted as unsound everywhere, which pinned the checkpoint until the log was
full. And a backup, which copies whole extents, tried again without end.

The two causes can be told apart. Damage fails a checksum. A bad record passes every checksum, and then does not fit.

## Options

| Option | Why not |
|---|---|
| Stop the store, as PostgreSQL's recovery does | Every store meets the same record, so one record would stop the ledger |
| Skip the record and serve the page | A balance would be wrong, and nobody would know |
| Keep the last good image and all the redo after it | It grows without bound while a primary that has the page cached goes on changing it, and every copy, backup and digest would need a second kind of page |
| A list of bad pages in the manifest | Copies between stores and backups would each have to carry the list, and one that forgot it would serve a wrong page |
| **A mark in the page's own image** | Chosen. Whatever copies images copies the mark, and the one check that every user of a page makes (R2) refuses it |

Later records are still applied where they fit, since an edit names its key and what it overwrites. So one bad record costs
one change, not all that came after it.

The old code did mend one case that looks the same: a record that was spoiled in one store's memory. So a store first asks
the other holders, and believes that the log is at fault only when they have quarantined the page too.

The repair takes the log from the primary rather than asking it to write the page. That costs a failover, but needs no
second way for a page to change behind the primary's cache and its snapshots.

## What is left

A store applies redo only when it builds the page, so a bad record in a page that nobody reads can lie unnoticed for up to
a day. Applying each record on arrival would cost a page read for each. A record whose framing cannot be read at all
still stops the store, since it cannot tell which page to quarantine, and since that is also how redo from a newer release
would look. But no such record becomes durable: every keeper takes a group apart before it accepts it (`checked_groups_size`), as
`BadInput.IsRefusedWithAReasonAndChangesNothing` shows.

Hot pages used to be changed in place, and a failed record leaves such a page blank, which dropped all its unflushed
changes. They now gather a few KiB of redo, which is applied to a copy.
