# After the upgrade, old rows broke a valid CHECK with `to_date` or `to_timestamp`

**Found by:** An independent test of backups and the upgrade.

**How it showed:** A row that 0.3.0 had admitted broke the check, and `convalidated` was true.

**Cause:** Both read some templates otherwise now, but `may_have_other_value` listed only `to_char` and `to_number`.

**Fix:** It lists them. A comparison of all functions with those of 0.3.0 showed no further one. A ROW that is cast is listed too, since its fields' domains are now checked.

**Test:** None any more, since [the upgrade has stopped guessing](../trusting-no-earlier-version.md).

**Cost:** The upgrade reads such a table once.
