# A cascade could not move a row to another partition

**Found by:** The manual listed it as a difference.

**How it showed:** `ON UPDATE CASCADE` or `SET DEFAULT` got `23514` if the child belonged in another partition afterwards.

**Cause:** Each partition's copy of the key had an action that wrote to that partition alone.

**Fix:** The actions of an inherited key share the writer of the partitioned table. So a cascade also fires the table's statement triggers and not the partitions', as in PostgreSQL.
The action runs as the owner of the row's partition. A move to another owner's partition gets `0A000`, since that owner's checks and triggers would run with the first one's rights.

**Test:** `test/differential/scripts/partition_cascades.sql`.

**What an independent test of the fix found:** A row that one key had moved missed the action of its second key, since the actions ran partition by partition. They now run key by key. SET DEFAULT also took the partition's default, and not the table's.
