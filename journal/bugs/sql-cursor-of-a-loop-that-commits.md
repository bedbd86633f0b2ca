# A loop that might commit had no cursor

**Found by:** The manual listed it as a difference.

**How it showed:** FETCH or MOVE in its body got `34000`.

**Cause:** A cursor ends with its transaction, so the loop kept its rows elsewhere.

**Fix:** It keeps them in a held cursor, which also outlasts a ROLLBACK, and ends with the loop.

**Test:** `test/differential/test_small_agreements.py`.
