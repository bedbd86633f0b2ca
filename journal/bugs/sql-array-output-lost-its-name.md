# An array of a domain lost the name of its OUT parameter

**Found by:** An independent test of the fixes to domains.

**How it showed:** With `OUT l anyarray`, `SELECT l FROM f(1::d)` got `42703`.

**Cause:** The check of the elements hid the call from the code that names its column.

**Fix:** That code looks beneath the check.

**Test:** `test/differential/scripts/stored_rows.sql`.
