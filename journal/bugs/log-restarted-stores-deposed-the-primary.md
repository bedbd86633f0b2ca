# Page stores that restarted deposed a sound primary

**Found by:** An independent test of [the fix that makes a cut-off primary give way](log-standby-without-page-stores.md), which had caused it.

**How it showed:** All holders of a shard were down for 4 to 5 s. In three of five such outages the lead changed.

**Cause:** The primary's own test was 1.6 s old when the standby passed its test against stores that had just returned.

**Fix:** The primary tests itself again after the successor has passed.

**Test:** `test_stores_that_restart_depose_nobody` in `test/log/test_nodes_out_of_reach.py`.
