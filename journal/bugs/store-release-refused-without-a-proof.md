# `release-page` refused to mend a table that was older than the catalog's last change

## How it showed

It was the known issue "release without a proof", which [the fix for leaked leaves](store-release-guessed-whose-leaf.md) caused and its fixer found.
One bad record was enough: a table is filled, another is created, and then the first one's root loses its format. `978031bf` mended that. The
new code refused, and the table could only be dropped or restored.

## Cause

A child counted as the table's own only if it was no older than some page that is known to be of the table's time. A root without its format leads
to no page, and the catalog's leaf gets younger with each new table.

## Fix

RL1 and RL2 in `storage/repair/past_releases.h`. Only a release can leave a node behind that outlives its tree. So a child is also proven if no
release lies between it and such a page. Every version's release takes the log for an epoch of its own, and writes one group in it. The keepers
know where their last 64 epochs begin, and the first group's header tells whether more followed. No format or message has changed, so this also
works on old data.

That leaves a child from before a restore, from more than 64 writers ago, or from before a release or a short epoch whose log has been freed; and a
quarantined child with entries. There the pages and the log can be just what they would be beside a leaked leaf. That the children tile the keys exactly
is no proof, as the earlier entry explains. For these there is `release-page --without-proof`, which the refusal names.

- It gains what `978031bf` did: the children are taken, and the table is whole again.
- It is off because a child may be a dropped table's, whose rows would then be returned.
- Turn it on after a refusal, if no page had ever been released when the table was made, or if the rows will be audited.

## Tests

In `test/operations/test_bad_redo.py`, the former expected failure `test_it_finds_them_also_if_another_table_was_made_after_them`, and the test after it.
`src/storage/repair/past_releases_test.cc`. `RefitModel.NorIfItKnowsOfAllEarlierReleases` runs 300 seeds, and 30,000 passed once.
`test/operations/test_release_beside_leaked_pages.py` passes unchanged, without the flag.

## Cost

The command fetches up to 63 group headers from the keepers, and waits up to 5 s for each keeper that hangs meanwhile. In the cases that are left, the
operator must decide.
