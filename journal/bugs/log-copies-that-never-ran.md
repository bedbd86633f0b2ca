# Copies of directories that had never run passed for new, or for strangers

## How it showed
Found by an independent test of [the fix for copies from before the first primary](log-copies-from-before-the-first-primary.md).
If 0.3.0 had created them, and all keepers went back, an empty database was served. If this release had, and two went back, a power cut needed `--trust-disk` on all.

## Cause
An earlier release gives a directory no id until it runs, so no record knew the copies. This one gives half an id, but a seat was compared with the whole.

## Fix
A created directory without an id is marked as of unknown creation. Any record of a writer then forbids it.
A directory that no writer has touched answers for a seat whose id is of the same creation. `status` says so if every keeper needs the word.

## Tests
`test_nor_do_copies_that_an_earlier_release_has_created_without_an_id` and `test_two_such_copies_catch_up_from_the_third_keeper`.

## Cost
Keepers that an earlier release has restored under a used cluster id, and that first run under this one, need `--trust-disk` while anybody remembers the former log.
