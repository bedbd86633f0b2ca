# Releasing locks early, and holding replies back instead

**In short.** A commit releases its locks as soon as it has its place in the log, before it is durable. Others may then
see rows that a crash could take back, so each session waits for the log just before its replies go to the socket (R5).

## Problem

The busiest merchant's lock cannot be held while the log is synced: at 0.5 ms for each commit, that row would allow
2,000 payments a second, and the whole ledger 100,000. Releasing it earlier is safe for the data, since the next
holder's commit comes later in the log and cannot survive without the first. What remains is to keep facts that are not
yet durable from clients, and that includes errors and row counts.

## What a session depends on

- Plain reads take their snapshot at the *durable* end of the log. They never wait, and never depend on anything.
- A locked read must see the latest row, so it notes the version of the row's leaf. The highest such version is one
  number for each session, and it covers rows, row counts, errors and commits alike. It is coarse: a neighbour's change
  on the same leaf also makes an interactive client wait. A pipelined payment waits once in any case.

Two holes in that scheme were found on paper, and each has a test in `src/txn/engine/gate_test.cc`:

- A transaction locks row A as a mutex and changes only row B. The next holder of A has read nothing undurable, so its
  snapshot would be the durable end, and would miss B. Now a transaction that has taken any lock reads at the very end
  of the log.
- "No such tree" is learned without reading a page. Commits that change the catalog now raise a position on which every
  session depends.

The wait after a locked read later proved costly for clients that send one statement at a time, and
[one kind of statement is now excused from it](hot-rows-over-round-trips.md).

## Where to wait

These options were only reasoned about, since the first two lose by construction. To *confirm* is to wait until all that
the session depends on is durable, and to check [the lease](read-lease.md).

1. *In each statement.* Simple, but a payment that locks a hot merchant would wait for its predecessor's commit while
   holding that lock, which undoes early lock release.
2. *In COMMIT only.* Wrong: a duplicate-key error or a `FOR UPDATE` row can reveal a commit that is not durable.
3. **Before each write to the socket.** `Responder::flush` is the only way from a session to the socket, and it confirms
   first. No statement has to remember the rule, and a pipeline waits once.

The price of the third is that a failed confirmation comes after the replies were written, so they have to be taken
back. The first plan was to close the connection every time. But "refused, try again" (P4) is routine, and should not
cost every client a new login. So a refusal that involves no commit replaces the buffer with one ERROR. That has a trap:
the dropped buffer may have announced a prepared statement, and the client, never having heard of it, would prepare it
again and be told that it exists (42P05). Those statements are closed too.

The opposite trap is in saying goodbye. If a node stands down with "COMMIT" still in the buffer, and sends only FATAL
57P01 ("shutting down"), the client reads that as the answer to its commit. So a farewell first tries to confirm the
buffer, and becomes 08007 ("outcome unknown") if it cannot.

`confirmation_test.cc` had 9 tests at the time, and 8 of them failed when the confirmation was taken out on purpose. The
ninth checks the login, which confirms by itself.
