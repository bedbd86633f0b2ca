# A host whose name ends in a digit was taken for a time

**Found by:** An independent test of the operator's tools (ops-9).

**How it showed:** `backup --to backup@nas1:22/daily/monday` succeeded, and made a directory of that name on this machine.

**Cause:** Any digit, a colon and two digits counted as a time.

**Fix:** A time counts only where no host can be meant: alone, or after a date or a space. An underscore counted too at first, until an independent test of this fix showed `nas_1:22/daily` (safe-4).

**Test:** `Location.*`. It had `monday-9:30/full` among the directories. Nothing tells that from `nas-9:22/full`, so it now takes `./`.

**Cost:** A script that names such a relative path gets an error, which says to write `./`.
