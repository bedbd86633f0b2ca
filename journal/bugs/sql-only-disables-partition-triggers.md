# ALTER TABLE ONLY disabled a trigger in the partitions too

**Found by:** An independent test of schema changes.

**How it showed:** A row that the trigger forbids was committed. Likewise, `DISABLE TRIGGER ALL` on a partition passed over the triggers of its table.

**Cause:** A row trigger had one state for the table and all its partitions.

**Fix:** A partition stores its state of a trigger where that differs from its table's, in a list at the end of its record, which is left out if it is
empty. So earlier records are read unchanged. `pg_trigger` shows those copies, so that a dump keeps them. Refusing ONLY with `0A000` was considered,
and would have left the partition's own ALTER wrong.

**Test:** `test/differential/scripts/partition_triggers.sql` and `test/clients/test_dump_of_trigger_states.py`.
