# A standby crashed when its readers met rows that were changing

## How it showed
An independent check of clients' records. Readers looked up rows by key on a standby whose cache was too small, while the primary changed the same leaves. Within 15 s it ended with `CHECK failed: is_resident()`.

## Cause
Replay drops a slice that gets a record, whatever its pins, since it never waits for a reader. `BufferPool::await_shared` knew that, and looked again under the latch. But it went through `pin()`, which first counted the use of the page that it had just loaded.

## Fix
One function loads a page and returns it only under a latch at which it meets the need. `pin()` checks that nobody asks it for a slice on a standby.
Its other callers are the allocator and `PageGroup`, which only a primary runs, and `keep()` never looks at its page.

## Test
`Replayer.ReadersOutliveTheSlicesThatItDropsUnderTheirPins` crashed in 6 of 6 runs without the fix. It takes real threads, since the reader does not suspend in between, which is why the simulation never met it.

## Cost
None. A miss takes the latch once less.
