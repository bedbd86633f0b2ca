# A VOLATILE function on a standby missed acknowledged commits

## How it showed

Found by an independent test of reads on standbys, and listed as a difference. A function slept and then read a row. It missed an update that had been acknowledged meanwhile, which it sees on the primary.

## Cause

Only a client's statement passed the read barrier, and all inner ones took its position.

## Fix

Under READ COMMITTED, each inner statement with a snapshot of its own passes the barrier, and takes the schema of its position (SS3 in `standby_session.h`). Its caller [keeps its own](standby-cursor-through-a-newer-schema.md).
Expressions that read nothing pass it only when they are planned.

## Tests

`test_a_volatile_function_sees_later_commits_and_its_caller_does_not` in `test/operations/test_standby_reads.py`.

An older test there demanded this very bug: one sum throughout a DO block at READ COMMITTED. `test_a_function_keeps_to_its_snapshots_while_the_primary_rewrites_its_table` replaces it.
It demands that of a STABLE function and of REPEATABLE READ, and whole states in their order of the rest.

## Cost

A round trip to the primary for each such query, which fails with `53000` if no primary answers. STABLE functions and REPEATABLE READ need none.
