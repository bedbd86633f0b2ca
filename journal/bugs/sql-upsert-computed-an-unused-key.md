# An upsert failed over a key that it did not need

**Found by:** An independent test of the locks for changes of referenced keys.

**How it showed:** `DO UPDATE SET id = current_setting('no.such')::int` got `42704` although its WHERE left the row out.

**Cause:** The new key is computed early to choose the lock's mode, and only errors of the classes 22 and 23 were put off.

**Fix:** All errors are put off but conflicts, cancellations and a lack of resources. The others come again if the value is needed.

**Test:** `test/differential/scripts/order_of_cascades.sql`.
