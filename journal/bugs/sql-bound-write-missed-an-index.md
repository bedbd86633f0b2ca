# A write that was bound while its transaction was read-only missed a new unique index

## How it showed

Found by the tester of the clients. After `BEGIN READ ONLY`, a Bind, DDL on another table and `SET TRANSACTION READ WRITE`, somebody
built a unique index. The portal then inserted a duplicate, which the index lacked. No release had this: it came with the fix that lets
[a bound write keep its plan across a RENAME](sql-04-portal-bound-too-late.md).

## Cause

A read-only transaction takes no writer's lock at Bind, so the build did not wait for it. At Execute the plan was compared with the
schema as the session had last seen it, without that lock.

## Fix

`SessionState::lock_if_it_still_fits` locks first, and then compares with the newest schema.

## Tests

`Portal.AWriteThatWasBoundWhileReadOnlyKeepsAnIndexThatCameSince`.

## Cost

None known.
