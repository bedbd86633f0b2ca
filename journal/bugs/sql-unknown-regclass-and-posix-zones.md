# An unknown regclass passed, and zones under posix/ were refused

**Found by:** The list of differences (known-20), and the known issues.

**How it showed:** `WHERE ... AND oid = 'absent'::regclass` gave no rows in place of `42P01`. `SET timezone = 'posix/Europe/Paris'` got `22023`.

**Cause:** A name was looked up when a row needed it. The list of zones did not follow links to directories.

**Fix:** A query or a write looks up its names when it starts. The list follows links, to a bounded depth.

**Test:** The end of `test/differential/scripts/evaluation.sql`.

**Cost:** Each statement tests one empty list, and each such name is looked up once more.
