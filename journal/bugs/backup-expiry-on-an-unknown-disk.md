# Expiry on one disk freed the log of another that it could not tell from it

**Found by:** The project, and shown by an independent test (known-2).

**How it showed:** Two disks without times of birth took turns at one mount point, each with a copy of one backup. When the copy expired, the original no longer restored with the archive.

**Cause:** Where the birth was unknown, a tombstone still freed the record that `backup` had written. It may have been the tombstone of a copy.

**Fix:** It frees none, and `--forget` does. ext4 without such times is known by its file system's id, so it needs no `--forget`.

**What remains:** A clone of a whole disk has the same id and the same times, so the two still share one record. That has an expected failure.
A fix is left to try: each expiry could replace a random mark in the directory, and record the new one in the archive. A disk that shows an outdated mark has then forked, and would get a record of its own.

**Test:** `ExpiryPolicy.WithoutBirthsATombstoneFreesNoRecord`. Its predecessor demanded the opposite for that one case.

**Cost:** On a file system without such times, as NFS often is, each expired backup takes a `--forget` before its log goes. So does one from before 0.5.0 on backup servers.
