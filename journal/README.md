# Journal

One file for each key decision: the problem, the options with their numbers, and the wrong guesses. Many figures were
taken on a machine that was doing other work, and say so; read those as ratios. An entry tells what was so at the time;
[docs/](../docs) tells what is so now. The five numbered trade-offs are those of which both sides were built and measured.

## The starting points

- [The main job and its target](main-job-and-target.md)
- [Why the flusher runs on the storage nodes](flusher-on-storage-nodes.md), and trade-off 4: images from redo or from memory nodes
- [Why PostgreSQL's protocol](postgres-protocol.md)
- [The I/O model](io-model.md)
- [Who runs on which core](cores.md)

## The truth

- [The log protocol](log-protocol.md)
- [The log on disk](log-on-disk.md)
- [Slowing commits before refusing them](back-pressure.md)
- [The page store](page-store.md)
- [Rebuilding a storage node without holding up the commits](catching-up-beside-commits.md)
- [Spreading pages over many stores](placement.md)
- [Election and failover](election-and-failover.md)
- [Backups](backups.md)

## The pool

- [The page directory, and why a remote copy can be trusted](directory-and-fencing.md)
- [What leaves the local cache](replacement.md)
- [Whole pages, or changes and rows](what-crosses-the-wire.md): trade-offs 1 and 2
- [Prefetching for a whole pipeline](pipeline-prefetch.md): trade-off 3
- [Who talks to the memory nodes, and when](links-and-batching.md): trade-off 5
- [Huge pages in a memory node](first-touch.md)

## Transactions and SQL

- [Old versions come from the log](versions-from-the-log.md)
- [Commit and recovery](commit-and-recovery.md)
- [How full a load leaves its leaves](loading.md)
- [Hot rows](hot-rows.md), also [when sent one statement at a time](hot-rows-over-round-trips.md)
- [One budget for the primary's memory](memory-budget.md)
- [Rows, plans and the executor](sql-execution.md)
- [Values, expressions and the parser's guard](sql-expressions.md)
- [Queries on pg_catalog](catalog-queries.md)

## What checking and measuring found

- [Where a payment's time goes, and what stands in the way](where-the-time-goes.md)
- [Workloads other than the yardstick](other-workloads.md), and their cliffs
- [Bugs found by faults](bugs-found-by-faults.md)
- [Bugs found by reading](bugs-found-in-review.md)
- [What an operator and an attacker found](operations.md)
- [What `make test` costs](build-time.md)
- [Differences found by comparing with PostgreSQL](differential-test.md)
