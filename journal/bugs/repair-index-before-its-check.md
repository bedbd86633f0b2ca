# After an upgrade, a spoiled index answered until the check reached it

## How it showed

The developers had listed it among the known issues. A search missed a row, and a unique key let a duplicate in.

## Cause

An index went out of use only once it had been found to disagree.

## Fix

The first primary marks every secondary index as unsound before it serves, and each comes back once its table has been checked. The marks are in the catalog, so standbys obey them. They are also the record of progress,
which replaces the note of a tree and a key. The check goes by sums in one snapshot, which is far faster. It also closes a hole: a DELETE of a duplicate could take the entry of a row that the check had passed.

The primary waits up to 8 s for the check before it serves, so the clients of a small database notice nothing. `spillway trust-indexes` is the operator's word that no old `release-page` ran. It is refused once an index was found to disagree.

## Tests

`IndexUpgrade` in `src/sql/repair/repairs_test.cc`, and `test/old_data/released_pages`.

## Cost

In a larger database from before 0.3.0, searches do without secondary indexes until their table is checked, and new keys in a unique one get `XX001`. A failover starts that table again.
The indexes of a damaged table stay out of use until it is repaired. The first start makes two commits for each table that has a secondary index.
