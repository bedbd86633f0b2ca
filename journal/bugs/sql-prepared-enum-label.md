# A prepared statement's enum label changed its meaning after RENAME VALUE

**Found by:** An independent test of schema changes.

**How it showed:** After 'open' was renamed and a new 'open' added, the statement counted the rows of the new one.

**Cause:** The text was bound again after the schema change.

**Fix:** A plan records the rank of each label that it has read, and hands that to the plan that replaces it. Such a plan is not shared. Only the
statement's own literals are read so: a default, a check or a view that says 'open' means the present value. PostgreSQL reads the text anew when one
of the statement's tables changes; here the value stays. A statement in a function's body is still read anew.

**Test:** `test_a_prepared_label_keeps_its_value_and_no_other_text_does` in `test/differential/test_values.py`.
