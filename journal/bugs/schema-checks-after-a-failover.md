# After a failover, CHECKs counted for more memory than before

## How it showed
Found by the tester of the fix for [the schema's bound](security-schema-beyond-the-bound.md). A schema that had taken 58 MiB counted as 71 once it was loaded, and fewer connections fitted.

## Cause
`bytes_held_by` allowed each CHECK the longest name, a text on the heap, and as large an entry in the lists as a table has. Short strings take no heap, and only a CHECK's id is listed.

## Fix
It counts none of those. With 100,000 short CHECKs the budget now shows 33 MiB before a switchover and 31 after it, and with longer ones 45 and 42. The estimate for the schema's limit is unchanged.

## Tests
`test_it_counts_no_more_than_before[checks]` in `test/security/test_schema_memory.py`.

## Cost
None.
