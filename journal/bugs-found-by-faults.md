# What breaking the running cluster found

The parts had their own simulations before this suite existed. It asks a different question: whether a client of the
whole, real cluster is ever told something untrue. [docs/promises.md](../docs/promises.md) has the method, and
[docs/fault-results.md](../docs/fault-results.md) the counts.

## Bugs

1. **A primary that stood by told waiting readers "57014, canceling statement due to user request".** No driver retries
   that, and the documents promise 57P01. A statement's own error was already translated, but a cancelled *confirmation*
   took another path to the socket. It showed in the first 25 s run, when an isolated primary gave up while a `BEGIN`
   waited for the lease. The checker knows which errors the documents name; a check of the data alone would have passed.
   (`StandingByWhileARowAwaitsConfirmationTellsTheClientToReconnect`)
2. **A dead storage node could not be replaced once etcd had been wiped.** Each node puts its own record back, and a dead
   one cannot, so `replace-storage` did not know its name. Seed 102 wiped etcd 1.3 s before it destroyed a node; a later
   fault restarted the other two, which then rightly refused to go on, and the run ended without a primary. The database
   nodes now put back the records that etcd lacks. Half of the suite's replacements now wipe etcd first.
3. **The documents told a client to "look" whether a commit of unknown fate had happened.** A plain read sees only what is
   durable, so it can miss a commit that is still on its way. Seed 100 has one: its client gave up, a read that began a
   second later lacked it, and it is in the final list. That is serializable, but whoever then sends it again pays twice.
   The advice is now to resend idempotently.
4. **With every flusher stalled, commits fell to a trickle and were never refused (P4).** On the standard rig the page
   stores' buffers fill before the log does. Each store promised to apply "what I have, plus my free memory", and redo
   takes less room in a buffer than in the log, so that limit receded as the commits neared it. The refusal waits for a limit
   that stands still: none came in 11 s. The small cluster could not show it, since its 32 MiB log is full first; the
   throttle's own tests had a fixed limit. A second fault made it worse: each creep of the limit reset the throttle's patience, and
   it gave out turns far ahead. The promise now stands still once the buffer is full, and each commit's wait is bounded.
   With the buffers filled by ballast on a small rig, the refusal came about 2 s after the slowdown, against 6 s or more.
5. **Without a storage majority, reads waited for the whole outage instead of getting class 53.** With 512 clients on an
   8 MiB cache, every frame held a page whose redo could not become durable, and a read that needed a frame had no deadline.
   The random faults judge no waits and have few clients, so only the timed scenario showed it. The wait for a frame now ends
   with the lease, which took the longest wait for an error from 11.2 s to 5.4 s: the lease's 0.9 s plus the 4.5 s that a
   confirmation waits. That is now 3.9 s. There is no unit test; `storage-majority-killed` is the test.
6. **Concurrent loads into an 8 MiB cache could hang for ever, with no fault at all.** One run never got past its load. A
   loop of loads with a watchdog hung again: 1,600 fetches a second, and no page installed or evicted. A copy that finds no
   frame makes its loader wait for one, give it back and fetch again; but the clock's hand has then just passed that frame,
   and the copy's search gives up after 64 pinned pages. The loader now sets the frame aside where the next search looks
   first. The cause is inferred from those counters: 2 of about 27 loads hung before, and none of 110 after. Why so many
   frames were pinned is not known, and there is no unit test.

## Mistakes of the suite's own

- It demanded that `spillway verify` pass at once, which rightly reported damage that the suite had done and that no read
  had met (seeds 106, 205). Now verify may name only that disk, and the next must be clean. (The first replacement allowed 60 repeats;
  a second reader found that too loose.)
- The signal that ends a flusher's stall went to a process that another fault had started in the same millisecond, and
  killed it (seed 107).
- In its first three runs no client ever saw a full log: the stalls were too short for the load. A count of the errors by
  message showed it. The stall and the full disk now write ballast until they are refused.
- With the version check planted out, the primary spun for ever on a stale page, so there were no final lists and no
  verdict. The checker now also compares the reads with each other.

## Choices

- **Final lists, not Elle's inference.** Elle must work out the order of versions from reads alone. We can read everything
  at the end, which settles every unknown outcome and leaves one graph to search. The checker is 130 lines.
- **Reads of failed transactions count.** R5 says that nobody is shown what may vanish, so each is checked as a read-only
  transaction.
- **Clients that stay.** A client that reconnects promptly never asks a deposed primary anything. Sixteen of the thirty
  idle for up to 4 s and wait 40 s for an answer, so that their question lies in a frozen primary's socket when it wakes.
- **A namespace for each node.** On one loopback every outgoing connection comes from 127.0.0.1, so a rule cannot tell
  which link it cuts. The price is a routed hop, which the table of limits includes. (Only reasoned about.)
- **A slow link is a rate limit with a queue**, since the test machine's kernel cannot delay packets. Real delay and
  jitter were tried on separate machines.

## What the power cuts do not show

Both kinds, the shut-down file system and the separate machines' power loss, drop unsynced file data and metadata but keep
direct writes that have finished. The log and the pages are written directly. So a missing sync of those would pass here;
only the simulated disk, which loses and tears such writes, finds it (`test/simulation/planted_bugs/log-not-synced.patch`).
