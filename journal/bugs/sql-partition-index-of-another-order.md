# A partition's index that sorted otherwise was not adopted

**Found by:** Seed 9 of the differential test of partitions. The manual then listed it as a difference.

**How it showed:** After `CREATE INDEX ON p (b DESC)`, `CREATE INDEX ON t (b)` gave the partition a second index. PostgreSQL adopts the first, so later DROPs differed too.

**Cause:** One search, planned for the table's index, was repeated in each copy, so all had to sort alike.

**Fix:** Such an index is adopted. `Schema::hides` keeps the table's index from the planner while a copy sorts otherwise, and each partition then chooses a path of its own.

**Test:** `test/differential/scripts/partition_index_orders.sql`. It replaces a test that asserted the difference.

**Cost:** On such a table, ORDER BY sorts, where it merged the partitions' indexes.
