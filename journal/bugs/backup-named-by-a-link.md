# A backup that was named by a link lost its base or its log

## How it showed

An independent test of backups found it. An incremental backup could not be restored through a link in another directory. One that was taken through a link was recorded in the link's directory, and lost its log with the link.

## Cause

Both went by the parent of the name that was given.

## Fix

The record has the place that the whole name leads to. A restore or a check that cannot open a link's backup tries that place, and a new backup takes its base from there.
A backup server resolves its links by a new call. One that leads out of its directory has to lie beside the bases.
Since 0.5.0 the server says so, and refuses to begin an incremental backup there, whose base would be lost when the link moves. To refuse every such link would have broken
full backups and whole directories that operators have linked to another disk, which work.

## Tests

`test_an_incremental_backup_finds_its_base_through_a_link_in_another_directory`, `test_a_backup_behind_a_link_on_backup_servers_has_its_base` and `test_a_backup_is_recorded_without_the_link_that_was_its_name`.

## Cost

None.
