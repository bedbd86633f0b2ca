# An alternative with both cases of a letter lost its capital

**Found by:** An independent test of the libraries that Spillway uses.

**How it showed:** `'1E5' ~ '^([0-9a-f]|[Ee])+$'` was false.

**Cause:** RE2 turns such a class into a letter that ignores case, and drops the capital when it merges alternatives. It makes the same class of
`(?:E|e)`.

**Fix:** Brackets with a lone capital, and a capital that is a whole alternative, get the zero byte as a further member. No text holds it.

**Test:** `test_alternatives_of_one_letter` in `test/differential/test_patterns.py`.
