# json and base64 took other inputs than in PostgreSQL

**Found by:** An independent test of the libraries that Spillway uses.

**How it showed:** json refused half a surrogate pair, and `decode` took a base64 text that was cut short.

**Cause:** Both had the rules of a library.

**Fix:** The check of json hides surrogates from the library. `decode` has its own short loop, since Abseil's padding is optional.

**Test:** `test_base64_with_any_padding` in `test/differential/test_values.py`, and `test/differential/scripts/rows_and_keys.sql`.
