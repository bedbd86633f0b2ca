# An exporter that went by pg_locks or xact_start skipped rows for good

**How it showed:** An exporter moved its mark only past transactions that had left `pg_locks` or `pg_stat_activity`. It never got up to three quarters of the rows. PostgreSQL gave it all.
With the same root, whoever had got a row's lock missed the last holder's commit on another connection.

**Cause:** A commit leaves those views and frees its locks when it has its place in the log, and plain reads saw it only once it was durable.
Apart from that, `xact_start` was later than `now()` for a transaction that began within a simple query, or by AND CHAIN. So rows were stamped with a time before the mark.

**Fix:** [A floor under all snapshots](../snapshot-floor.md). `xact_start` is the transaction's `now()`.

**Tests:** `src/pgwire/queries/ended_transactions_test.cc` tries 33 ways to look. Also `EarlyRelease.WhatOneObjectHasLearnedOfOthersIsSeenByAll` and `test/sql/test_locks_as_barriers.py`.

**Cost:** Beside writers that send one statement at a time, reads of hot rows and reads on a standby wait for the log.
