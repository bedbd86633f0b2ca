# A gateway's client that had once had a temporary table was closed at every failover

## How it showed

A session that had made a table with `ON COMMIT DROP` got `57P01` at the next switchover, although it held nothing (N11, N16). It never became dormant either.

## Cause

Its temporary namespace stayed when the table went, and counted as a temporary object.

## Fix

The namespace goes in the commit that drops its last member, for direct clients too. Passing over an empty one would have made `pg_my_temp_schema()` change at a failover, and carrying it along would have taken another entry of the saved session.
The values of temporary sequences are no longer saved. The session that goes on counts its temporary ids from the start, so `currval` of a new sequence would have given the value of a dropped one.

## Tests

`Continuation.ASessionWhoseTemporaryTablesAreGoneGoesOn`, `DormantSession.OneWhoseTemporaryTableIsGoneSleepsAndNeverMeetsItAgain` and `test_a_session_whose_temporary_table_is_gone_outlives_a_switchover`.

## Cost

`pg_my_temp_schema()` is 0 again once the last temporary object has gone. In PostgreSQL it keeps its value.
