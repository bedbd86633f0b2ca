# Closing names that meant nothing took any amount of memory

**Found by:** `test_a_reader_that_fragments_the_heap_pays_for_the_holes`, after a session's state had become one value. The primary grew by 230 MiB, against 133 in 0.4.0 and a limit of 198.

**Cause:** Every Close was remembered until its reply had left, also for a name that had never been prepared. A Close is never refused, so nothing bounded that.

**Fix:** Only a name that a refusal could bring back is remembered. The growth is 134 MiB again.

**Wrong guess:** The profile's map copied its keys along each changed path, and that looked like the cause. Sharing the names gave 228 MiB. It stays, since it spares those copies.
