# Five small differences from PostgreSQL

**Found by:** The manual listed them.

**How it showed:** DETACH asked for the partition's owner. `lastval` outlived its sequence, and then needed no right. `pg_stat_statements` showed all databases as the reader's.
An upsert across partitions got `23514` for `0A000`. FETCH in a FOR over a bound cursor got `34000` if the procedure had a COMMIT anywhere.

**Cause:** Each was a shortcut that came with its feature.

**Fix:** DETACH checks only the table's owner, `lastval` looks its sequence up, the database is part of the statistics' key, and the upsert checks the bounds first.
The parser notes for each loop whether its own body may end the transaction.

**Test:** `test/differential/test_small_agreements.py`.

[A loop that may commit](sql-cursor-of-a-loop-that-commits.md) got its cursor later.
