# The upgrade trusts nothing that an earlier version left

## The problem

The upgrade to 0.4.0 guessed which leftovers were harmed: by a regular expression over stored text, by the triggers that a table had, and by the publications that existed. Each guess had a hole.

| Hole | What a user saw |
|---|---|
| The trigger that spoiled an index had been dropped since | The index missed a row and took a duplicate, while `status` said Healthy |
| 0.4.0 itself left stale keys in an index over a whole row | The same |
| 0.3.0 made a slot, a write and then a publication | The slot skipped the write without an error |
| 0.3.0 wrote both a long row and the change that its leaf missed | `--accept-loss` kept a mix of two versions |
| A check's function writes, or needs its caller's settings | The check stayed valid although nobody had judged it |

## What we chose

| Subject | Now | Price |
|---|---|---|
| Indexes | Every secondary index is compared once, also in a database of 0.4.0, since nothing records which version made it | A unique one refuses new keys until its turn |
| Slots | Every slot of 0.3.0 is lost. Its start is zero, also after 0.4.0 has stored it again | One new copy. The list of old publications and the reader of the old pieces are gone |
| Long rows | Every table is read once. Until then, a doubtful long row without a checksum counts as unreadable. Afterwards no redo of 0.3.0 is left that could fail | A repair before that point gives up sound long rows of the quarantined leaf, which it names first |
| Checks | All are judged, but for those that read the clock. One that cannot be judged becomes NOT VALID | One more scan of each table that has a check. We had [undone that once](bugs/repair-old-rows-break-a-check.md), since it hits sound checks. But NOT VALID only withdraws a claim, and still binds new rows |

## What `trust-indexes` means

It used to end the check. Then the recorded stage would not show that every table has been read, and a wrong word would spoil answers for good. Now it only puts the indexes in use, and the check goes on behind.
The word is that `verify-rows` passed just before the upgrade. That proves nothing about an expression whose value has changed, so in a database from before 0.4.0 it covers only indexes on plain columns.

## What we did not do

Judging the domains of a database of 0.4.0 was rejected. A domain's function may read a table, such as a list of currencies that are still open. Old rows then break it in plain use,
a domain has no NOT VALID, and the cluster would stay Degraded until somebody changed sound rows.

A new primary waits up to 8 s for the check before it serves. It now waits only for tables with an index out of use, or each failover during the long read would take those 8 s.

## Tests

`IndexUpgrade.*` and `FeedRecord.*` in `sql_test`, and `test/old_data`.
