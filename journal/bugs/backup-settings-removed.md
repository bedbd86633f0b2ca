# Removing both files of settings switched the archive off

## How it showed

Left over from [the fix for damaged settings](backup-damaged-settings.md): both files were removed from all stopped keepers. An independent test also saw `verify` pass beside lost settings.

## Cause

Nothing recorded that a keeper had ever had settings, so its directory looked like one of 0.2.0.

## Fix

After the record, a keeper writes the empty file `log/configured`, which lies beside the log so that it goes when the log does. With that and no record, its settings are lost: it frees no log, and `verify` fails.

Whoever removes all three files from most keepers still gets the flags' settings. A bit in the control file would close that, at the price of a new format.
The log's running time would show that a later version has run, but a new cluster that crashed before its first record would then be stuck. Neither was built.

## Tests

`test_keepers_whose_settings_were_removed_do_not_go_on_without_an_archive`. `KeepersWithThreeLimitsAndNoRecordGetTheMiddleOne` removes the third file too.

## Cost

One more small write after a keeper's first start.
