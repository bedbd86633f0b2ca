# A pattern with a lazy quantifier took another match

**Found by:** An independent test of the libraries that Spillway uses.

**How it showed:** `substring('12345' from '[0-9]+?|none')` gave `1`, and PostgreSQL gives `12345`.

**Cause:** Any lazy quantifier made RE2 take the first match in Perl's order. In PostgreSQL the pattern as a whole is greedy or lazy, and takes the longest or the shortest match. Alternatives are greedy.

**Fix:** `parse_regex` works out the greed of each part, and [`RegexDissector` finds the shortest match](../dividing-a-match.md). The refusal of patterns with both kinds of quantifier is gone.

**Test:** `test_which_match_is_taken_and_how_it_is_divided` in `test/differential/test_patterns.py`.
