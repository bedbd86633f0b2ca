# SIMILAR TO misread brackets that hold a class

**Found by:** An independent test of the libraries that Spillway uses.

**How it showed:** `'user_name' SIMILAR TO '[[:alnum:]_]+'` was false.

**Cause:** The translation left the brackets at the first `]`.

**Fix:** It counts the open brackets, and knows that the first member closes nothing.

**Test:** `test_brackets_of_similar_to` in `test/differential/test_patterns.py`.
