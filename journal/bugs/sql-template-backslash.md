# A backslash did not escape a quote in a template

**Found by:** An independent comparison of queries with PostgreSQL 15.

**How it showed:** `to_char(5, '\"9\"')` gave `\9\`, without the number.

**Cause:** Dates and numbers each had a reader of literals, and each lacked a part of the rule.

**Fix:** Both use `take_template_literal`.

**Test:** `test_writing_dates` and `test_literals_around_numbers` in `test/differential/test_templates.py`.
