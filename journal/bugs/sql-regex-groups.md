# A group of a regular expression took its first alternative

**Found by:** An independent test of queries.

**How it showed:** `regexp_match('Mrs Smith', '^(Mr|Mrs) ?(.*)$')` gave `Mr` and `s Smith`.

**Cause:** Even where RE2 seeks the longest match, it divides that match by the order of the alternatives. PostgreSQL gives each part, from the left, the longest share that leaves a match for the rest.

**Fix:** RE2 captures nothing. [`RegexDissector` divides the match](../dividing-a-match.md).

**Test:** `test_which_match_is_taken_and_how_it_is_divided` in `test/differential/test_patterns.py`.
