# A subscriber never got a long value that an update wrote again

**Found by:** An independent test of public bug reports (field-1).

**How it showed:** After a column had joined a publication, `UPDATE payment SET memo = memo || ''` filled the subscriber only with the values under 2,032 bytes.

**Cause:** A long value was left out whenever its bytes were equal. PostgreSQL leaves it out only if the statement has kept the stored value itself.

**Fix:** A column that the statement assigns is always sent.

**Test:** `test_an_update_gives_a_long_value_that_it_assigns`, for UPDATE, an upsert and MERGE.

**Cost:** An ORM that writes all columns of a row now stores its long ones in the feed too, as it does in PostgreSQL.
