# The timeout of a needless read failed a later miss

**Found by:** `test/pool/test_false_corruption.py`, in one run of the whole suite. Four reads got `53000` after 1.6 s, where storage is given 4 s. It did not repeat in 24 runs.

**Cause:** A memory node was late, so storage was asked too. The node won, but the read from storage went on. The page left and was missed again, and the old read's timeout ended that new fetch.
It was first taken for a busy machine. The times fit this cause, and a simulated pool shows it every time.

**Fix:** `DecidingReads` knows the one read whose failure may end a page's fetch.

**Test:** `Outage.AReadThatAMemoryNodeHasMadeNeedlessFailsNoLaterMiss`.
