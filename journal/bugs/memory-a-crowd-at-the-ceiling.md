# A crowd of 10,000 connections got 53200 now and then

**Found by:** `test_all_get_in_at_once_and_have_the_memory_for_their_payments`, which failed by chance. On a busy machine, four of nine runs of its load had
one to three errors among 118,000 to 580,000 payments.

**How it showed:** While the crowd paid, `spillway_memory_budget_used_bytes` stood at 254 to 262 MiB, and refusals begin at 256. When the test was written it had been 197.

**Cause:** A connection had grown from 20 KiB to 26, and nothing watched that. A count of the live blocks by their callers found 13 KiB in the heap. Two other parts were waste.

- A connection was charged for a write set's workspace from its first write until it ended, although it holds one only during a transaction.
- Stacks begin at different offsets within a page, to spread them over the cache's sets. A third of the connections so kept three pages and not two.

**Fix:** The charge goes back with the other buffers, which happens only once 192 MiB are in use. A large stack has 17 offsets, not 61.

| 9,990 connections that pay | Budget in use, MiB | The primary's peak once the log's tail is full, MiB |
|---|---|---|
| Before | 254 to 262 | 532 |
| With fewer offsets | 244 to 247 | not measured |
| And without the charge | 213 to 220 | 507 |

The four runs after both changes had no error. The peaks are from one run of 25 seconds each, the first of them with the released program. The limit is 544 MiB.

**Test:** The same test now also requires that the crowd stays below 240 MiB. That fails every time without the fix.

**Cost:** The offsets' effect on speed was not measured. The stacks on which statements run keep all 61.
