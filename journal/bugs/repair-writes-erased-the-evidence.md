# Plain writes ended a quarantine, and `repair-table` called a doubtful table whole

## How it showed

Two independent tests of the repairs found it. A bit flips in the primary's memory, an update of another column fails its proof, and `status` names the page. After a split, `release-page` named the wrong rows.
After a merge, the growth of a table of one page, or a rewrite, it said that the page is not quarantined, and the damaged value stayed. Even without such writes, `repair-table` and `verify-rows` called the table whole.

## Cause

The only evidence was a mark on the stores' copy of one page, which the next format or free record erased. The two checks read through the cache, and never asked the stores.

## Fix

The primary keeps [a durable record of the keys in doubt](../a-record-of-doubts.md), and every command asks that.

## Tests

`src/sql/repair/doubt_watch_test.cc`, `Quarantine.ADoubtOutlastsItsPageUntilItIsRecordedWhetherOrNotThePageWasRead` in `src/storage/repair/quarantine_test.cc`,
and `test_every_command_knows_of_a_quarantine_that_writes_have_ended_before_anybody_looked` in `test/operations/test_faults_in_memory.py`.

## Cost

See the record's entry. `repair-table` also has the stores build the leaves of the table and its indexes.
