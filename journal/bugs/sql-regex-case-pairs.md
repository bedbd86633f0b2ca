# `~*` paired other letters than PostgreSQL does

**Found by:** An independent test of the libraries that Spillway uses.

**How it showed:** `'istanbul' ~* 'İSTANBUL'` was false, and `'οδος' ~* 'ΟΔΟΣ'` true.

**Cause:** RE2 uses Unicode's folding. PostgreSQL takes the upper and the lower form of each letter of the pattern.

**Fix:** For a pattern beyond ASCII the translation lists those forms itself. Other patterns keep RE2's folding, since listing would make their
programs larger, and so lower the length of text that they may search.

**Test:** `test_ignoring_case` in `test/differential/test_patterns.py`.
