# A second restore under the same cluster id mixed two histories

## How it showed

An operator restored, saw that `--until` was wrong, emptied the directories and restored again. The keepers took the first
attempt's archive for their own: they archived nothing, and later held the checkpoint until all writes were refused. An incremental
backup rested on one of the first attempt. A memory node that was left running gave the primary the first attempt's page.

## Cause

The cluster's id was all that named a history, and both attempts used the same positions, epochs and versions.

## Fix

[Timelines](../../docs/internals/histories.md). Whatever is made from the log bears a point in its lineage, which is checked wherever pages
or log change hands.

A random id for each log, drawn by its first writer, was not enough: a copy of the directories that is put back has the same id. One for
each epoch would do, but failing takeovers would soon push the old ones out. So a timeline begins whenever no majority can vouch
that it has forgotten nothing.

Siblings that are fixed with it: a keeper or a primary that is left over from the first attempt undid the second, even at the very
same position. Keepers with equal epochs fetched each other's log. An unfinished backup was resumed in another history. Expiry let
the backups of one history push out those of another, and judged its archive by them.

The new file shifted the timing of a test with very slow disks, which showed an older fault: a part gave up its end after three
seconds even if it had spent them writing a segment, and was then opened again for ever. That time no longer counts.

## Tests

`test/backup/test_restored_twice.py`, `test/backup/test_copy_put_back.py`, `src/log/keeper/histories_test.cc`,
`src/log/protocol/lineage_test.cc`, `src/backup/rebuild/archived_lineage_test.cc`, and cases in
`src/memory/service_test.cc` and `src/backup/expiry_test.cc`. `test/old_data/` opens and restores what 8dac77e wrote.

## Cost

- The channels' format is 3 and the memory protocol's 4, so the upgrade takes a stop of all nodes.
- The control file, the manifest, the label and the names of archive files have grown. Old ones are read; 8dac77e cannot read the new.
- Each connection to a page store takes one more round trip, and a backup has one more small file.
- After a start of most keepers, a store without a log follows the new timeline only once a keeper is admitted.
- A restore refuses if the archive continues its backup in two ways, until the files of one are moved away.
- The backups of an abandoned history stay until they are removed by hand, like those of an abandoned cluster.
