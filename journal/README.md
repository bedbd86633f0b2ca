# Journal

One file for each key decision: the problem and how we knew of it, the options with their numbers, why one was chosen,
and the wrong guesses. Each entry says which options were only reasoned about. An entry tells what was so at the time,
and points to what superseded it; [docs/](../docs) tells what is so now. Many figures were taken on a machine that was
doing other work, and say so: read those as ratios. [The glossary](../docs/reference/glossary.md) explains the terms, and [Measuring performance](../docs/performance.md)
*standard rig*, *scale* and *flat out*.

To begin, read [the main job](main-job-and-target.md), [the page directory](directory-and-fencing.md),
[what crosses the wire](what-crosses-the-wire.md), [the log protocol](log-protocol.md) and
[where the time goes](where-the-time-goes.md).

Each bug that has been fixed since `8dac77e` has a file of its own in [bugs/](bugs/README.md), and
[one entry](cost-of-the-fixes.md) sums up what those fixes cost.

## The starting points

| Question | Answer |
|---|---|
| [What is "fast" measured on?](main-job-and-target.md) | Payments from network clients, with 1/24 of the data cached |
| [Who makes the durable pages?](flusher-on-storage-nodes.md) | The storage nodes, from redo; never the memory nodes |
| [Which protocol do clients speak?](postgres-protocol.md) | PostgreSQL's, to an executor of our own |
| [How does code wait?](io-model.md) | In tasks with their own stacks, on one io_uring for each thread |
| [How does it run in a container, or inside a program?](starting-anywhere.md) | On epoll and threads, and on a network of socket pairs |
| [Who runs on which core?](cores.md) | Each worker of the primary has its own |
| [Why did more clients and more workers not help?](what-bounded-the-rig.md) | Too few stacks, clients on the workers' cores, and a forwarder that queued among them |
| [How does a long computation yield and stop?](interrupts.md) | At preemption points, behind short work; the log has its own thread |
| [What do payments feel beside reports, scans and floods?](short-work-first.md) | Little: long work gives way for the CPU, for fetches and in the cache |

## The log and the storage nodes

| Question | Answer |
|---|---|
| [What identifies a storage node, and proves a membership?](node-identity.md) | The id of its directory; a signature, and a record in etcd |
| [When may a restarted node vote?](log-protocol.md) | Once the writer has seen it catch up |
| [How is a keeper replaced?](replacing-a-keeper.md) | The newcomer learns without a vote, and the old one stays until its pages have moved |
| [How does a primary know that it may answer a read?](read-lease.md) | By a lease from the keepers |
| [How does the log lie on disk?](log-on-disk.md) | In sectors that each have a checksum, written and synced by one request |
| [Why do the log's syncs stall?](stalls-of-the-log.md) | They wait for what else is under way at their disk |
| [What happens as the log fills?](back-pressure.md) | Commits are paced by the room that is left, and then refused |
| [How are pages stored?](page-store.md) | As sorted runs of redo and images, for each 32 MiB |
| [How does one store hold 1.75 TiB of busy pages?](large-page-store.md) | With small runs, a binomial schedule of merges, and a manifest of edits |
| [What if durable redo does not apply to its page?](redo-that-does-not-apply.md) | That page alone is quarantined, by a mark in its image |
| [How is a wiped node rebuilt without holding up commits?](catching-up-beside-commits.md) | In small pieces, with rests that follow the disk |
| [What does a store that was away have to copy?](repair.md) | Nothing while the log fits, and then the pages that differ |
| [How does a store know that an update gave what was committed?](redo-proves-its-result.md) | By a checksum of the new value, paid for by shorter headers |
| [What becomes of a page whose redo does not apply?](repair-by-rebuilding.md) | The primary builds its table or index anew, from the leaves that name that tree |
| [Why were repairs and refills slower than the machines?](repair-at-full-speed.md) | Rests that no commit needed, two sources at a time, and the first touch of memory |
| [How are pages spread over many nodes?](placement.md) | In 256 shards, whose holders are a record in the log |
| [How does the log reach many stores, and a standby?](streaming-the-log.md) | As a stream from a thread of its own, in one pass for all that are behind |
| [What if two stores are lost at once?](losing-two-stores.md) | Their shards are copied from the third holder, through room that the log keeps spare |
| [When does a standby take over?](election-and-failover.md) | When the storage nodes no longer hear a writer |
| [How do payments outlive the primary's zone?](warm-standby.md) | A standby follows the log, with a pool in its own zone |
| [How does a standby know that a read is not stale?](standby-reads.md) | It asks the primary, once for all waiting reads |
| [What if a machine is slow, and not dead?](slow-machines.md) | A primary that crawls hands over, and a memory node that flaps is left out |
| [When does a primary that lives hand over?](lead-follows-service.md) | When its pool, its links or its reach to clients are far worse than its standby's |
| [How is a backup taken?](backups.md) | As page images from any time, with the redo meanwhile; a restore sorts that redo and builds each page once |
| [How does a restore find a time?](time-in-the-log.md) | By ticks that the primary writes into the log, from the median of the clocks |
| [What do payments feel beside a backup?](backups-beside-payments.md) | Slower syncs, if it shares the log's disk; so it slows down as the log gets busier |
| [What if a backup server is lost?](losing-a-backup-server.md) | Each shard can be on two, and the next backup is whole again |
- [Proof before destroying a backup](proof-before-destroying.md)
- [Records only forbid](records-only-forbid.md)
- [Late evidence counts too](late-evidence.md)
- [Do our TLS records follow RFC 8446?](tls-records-review.md)

## The pool and the memory nodes

| Question | Answer |
|---|---|
| [Why can a remote copy be trusted?](directory-and-fencing.md) | The primary knows every page's exact version |
| [What travels to and from a memory node?](what-crosses-the-wire.md) | Redo goes out, and slices of leaves come in |
| [Who talks to the memory nodes, and when?](links-and-batching.md) | One shared link to each, about once in a round trip |
| [Why did a fetch take three times its round trip?](links-go-first.md) | It queued behind clients. Links and acknowledgements now go first |
| [What bounds the pipelined rate on one machine?](time-on-one-machine.md) | Its one disk, and waits for pages one after another |
| [A directory that grows with the hot data only](bounded-directory.md) | Cold blocks are forgotten, and each leaves a floor that keeps stale versions out |
| [Which pages does a full memory node get?](admission-to-remote-memory.md) | Those that are missed twice, or all while the hot set moves |
| [When are a pipeline's pages fetched?](pipeline-prefetch.md) | All at once, before its first statement runs |
| [How does a gateway find the primary, and what does it know?](gateway.md) | A standby answers its link when it takes over; only offsets and opaque state |
| [How does a session move to another primary?](trunks.md) | A stream is a socket, places are offsets, and the primary decides from what it has signed |
| [How does a gateway learn what became of a commit?](commits-in-doubt.md) | From a row that the commit wrote in its own group, with the replies |
| [How do many transactions in flight share one wait?](no-wait-at-a-sync.md) | Each request leaves its answer with a receipt, and the connection runs on |
| [Do whole transactions need sessions of their own?](records.md) | No. They are decoded, fetched and answered together, and run on the session of their connection |
| [How does a pipeline run?](pipelines-in-one-step.md) | All its keys are fetched first, and then each statement runs in one step, in warm memory |
| [What do flat lists, and one queue for a worker's answers, gain?](flat-lists.md) | About 2%. The rest of a payment's time is in the kernel, the engine and the client |
| [Where does a prepared statement lose its time?](short-path.md) | In cold memory, so state is loaded ahead and each leaf is found once |
| [What if a memory node does not answer?](late-memory-nodes.md) | Its fetches are raced against storage |
| [Which node holds a page?](homes-and-refill.md) | One that any primary can work out from the page's id |
| [How does lost remote memory come back?](direct-refill.md) | Straight from the stores, the hottest pages first; the primary only directs |
| [Who installs a fetched page?](fetching-in-batches.md) | The worker that asked, many at a time |
| [What leaves the local cache?](replacement.md) | Pages on probation, before any that have proved hot |
| [How large is the frame of a slice?](small-frames.md) | As large as the slice, in slabs that the clock sweeps |
| [How do readers share a root page?](page-latch.md) | Without writing to its latch |
| [Who serves the misses of a lost node?](asking-the-other-pool.md) | The standby's pool, before storage |
| [Must a memory node restart empty?](kept-pages.md) | No: its pages can lie in shared memory |
| [Huge pages or small ones?](first-touch.md) | Small ones, for memory that grows under load |

## Trees and transactions

| Question | Answer |
|---|---|
| [How is the B+tree latched and reshaped?](btree.md) | One latch at a time, and splits apart from commits |
| [Which bytes need not cross the primary's link?](fewer-bytes.md) | Whole pages that were missed twice by chance, and what both sides know |
| [How full does a load leave its leaves?](loading.md) | Unevenly, so that they do not all split at once. The rig's one disk bounds the load |
| [How is a whole ledger audited while it trades?](audit-in-one-snapshot.md) | A scan that proves long shares the rest with all workers |
| [Where are old versions of rows?](versions-from-the-log.md) | Nowhere: they are worked out from the log |
- [Reading the past without cliffs, and spilling groups](reading-the-past.md)
| [Where are uncommitted writes?](commit-and-recovery.md) | In private, so recovery has nothing to undo |
| [What does finishing a large commit hold up?](folding-without-locks.md) | Nothing: a writer moves its own row into place |
| [How are millions of row locks kept?](locks-in-the-write-set.md) | In the spilled write set, so no table is ever locked instead |
| [How much log may bulk work write beside payments?](bulk-log-beside-payments.md) | Little ahead of them, and never the last of the room |
| [When are locks released?](early-lock-release.md) | Before the commit is durable; replies wait instead |
| [Who may know that a transaction has ended?](snapshot-floor.md) | Anybody, since a look at others raises a floor under all snapshots |
| [How is SERIALIZABLE checked?](serializable.md) | At commit, against what has changed since the snapshot |
| [Must a commit have the leaves that it changes?](blind-writes.md) | No: it logs what it knows, and a reader rolls the copy forward |
| [What keeps ledgers of single payments from four times PostgreSQL?](single-payments.md) | Mostly the client and the kernel. Indexed rows now commit the short way |
| [What bounds statements of many rows?](many-rows.md) | Page faults, needless lookups, and work under the lock of a hot row |
| [Should a batch's rows pass through the cache?](past-the-cache.md) | No: batches that met in a leaf fetched it whole |
| [What does a long column cost those who do not use it?](long-columns.md) | Nothing: it is stored by itself, and compressed |
| [How does a payment get into the log?](short-commits.md) | Straight from its hints; waiting for a whole turn made hot rows queue |
| [Can a worker commit many transactions at once?](commits-in-batches.md) | Yes, in short batches that never wait, with the hottest leaf latched last |
| [What is left to remove below a pipeline?](costs-below-a-pipeline.md) | A second descent for each later transaction. The feed's capture and the statistics are under 4% |
| [Who gets a hot row's lock?](hot-rows.md) | A running transaction may overtake, and nobody fetches under the lock |
| [And if statements come one at a time?](hot-rows-over-round-trips.md) | An UPDATE is answered early if the durable row agrees |
| [Why did sysbench-tpcc queue behind its warehouses?](early-answers.md) | Replies waited for the leaf; now only for the columns that they use |
| [What is left to gain in a short statement?](short-statements.md) | Little, since the kernel has most of a round trip. The holder of a hot row is served first |
| [Why did a load over eight connections run out of memory?](long-inserts.md) | Parse trees; the rows of a long INSERT now skip the grammar |
| [What must a reply wait for?](what-a-reply-depends-on.md) | Each says whether it depends on the log, and readers use the last durable schema |
| [And a payment behind a throttled log?](payments-behind-a-throttled-log.md) | It is refused after 2 s in a queue for a lock |
| [What may a statement do with a row that it waited for?](rows-after-a-wait.md) | It gets 40001 if another row has the key, or a subquery would go against PostgreSQL |
| [What about 5,000 busy clients?](bounding-new-transactions.md) | Only 128 new transactions begin at a time on each worker |
| [And 10,000, or an overload?](crowds.md) | They borrow stacks, log in in turn, and wait before they begin |
| [And if the clients time out and call again?](logins-and-overload.md) | Few logins run at a time, the newest first, and an overloaded worker takes few |
| [How is the primary's memory bounded?](memory-budget.md) | By one budget with three ceilings |
| [How is one user kept from taking all memory?](counting-in-the-heap.md) | The heap charges each connection, and a share is a fraction of what others leave |
| [Why were TLS, and payments that change a row's length, slow?](rows-that-change-length.md) | They no longer are. A buffer took the stack past 32 KiB, as did one of TLS, and giving that back is a system call |
| [Why does Spillway seal its own TLS records?](tls-records.md) | OpenSSL's session was 16 KiB of cold memory for each client |
| [How does `make` give a profile-guided program?](profile-guided-build.md) | From a committed profile, which `make profile` renews |
| [What does a worker do in one turn?](turns.md) | Up to 1 ms of work, and its tasks pass a stage together |

## SQL, clients and operators

| Question | Answer |
|---|---|
| [How does a session forget what its client never heard of?](session-profile.md) | Its state is one immutable value, and it goes back to an earlier one |
| [Why is a repeated statement cheap?](sql-execution.md) | All sessions share its plan |
| [How does the planner know how many rows to expect?](cost-based-planner.md) | It probes the trees, and each run checks that its plan still fits |
| [Which everyday queries still fell off a cliff?](planner-cliffs.md) | FULL JOINs, search forms, lists under a LIMIT, correlated subqueries, joins that spill, and plans that were not cached |
| [How are rows stored?](row-format.md) | By primary key, in declared order, with no header |
| [What is a value, and how is the parser guarded?](sql-expressions.md) | 16 bytes without a type; by a bound on nesting |
| [Who answers queries on pg_catalog?](catalog-queries.md) | The ordinary planner, over relations that are computed when they are read |
| [What did stock clients need?](stock-clients.md) | The whole catalog, locks that belong to a session, and rules of case that belong to a database |
| [What did the schemas of other ledgers lack?](what-other-schemas-lacked.md) | Notifications above all; none wanted row security |
| [What is in the catalog, and how is a view stored?](catalog-of-objects.md) | Objects with ids and dependencies; as its text, with what each name meant |
| [How are JSON, enums and domains held?](types-for-schemas.md) | As text; as a rank with its label; as checks on a column |
| [How does a statement find its partition?](partitions.md) | It is planned once for the table, under one lock, and routed when it runs |
| [Where does the change feed come from?](change-feed.md) | Each commit stores its changes in a tree, as in an outbox |
| [What do connectors need beside the stream?](what-connectors-need.md) | Messages are stored among a transaction's changes. Transactions' ids are still missing |
| [Which position does SQL show?](one-scale-of-positions.md) | That of the change feed, as the statement's snapshot has it |
| [What may an upgrade take for granted?](trusting-no-earlier-version.md) | Nothing: it reads every table once, and gives up the slots of 0.3.0 |
| [How do functions and triggers run?](functions-and-triggers.md) | On the one executor, with variables as parameters and plans that all sessions share |
| [How does an operator see that memory will not suffice?](capacity-outlook.md) | By sampled reuse distances, and a day of growth |
| [How does a child keep its parent?](foreign-keys.md) | By a shared hold beside the engine's lock, and a read of the latest row |
| [Why does SQL have a syntax tree of its own?](syntax-tree.md) | So that one place knows libpg_query, and refuses what we lack |
| [What does it take to add a type?](type-descriptors.md) | One descriptor, of which no part can be left out |
| [How long may a numeric be?](long-numerics.md) | As long as in PostgreSQL; GMP takes over beyond 38 digits |
| [How does the catalog print a default or a check?](text-of-definitions.md) | From a tree in PostgreSQL's shape, by its rules |
| [May a stored definition use a table's row type?](no-table-rows-in-definitions.md) | Not if it stores or judges a result |
| [What does logging in cost?](login-cost.md) | Little, if the password is a random key |
| [What happens to a dropped user's sessions?](ending-sessions.md) | They are closed as the change commits |
| [How do nodes prove their roles and hide their traffic?](roles-and-encryption.md) | By Noise KK, with keys derived for each role |
| [What keeps a storage node from bringing back a dropped user?](signed-head.md) | One signed head, which keepers, database nodes and etcd remember |
| [Where do grants live, and what does checking them cost?](privileges.md) | In sealed rows; a shared plan remembers who has passed |
| [Where do temporary tables live?](temporary-tables.md) | Their definitions in the session, and their rows in ordinary trees |
| [Where do operators' orders live?](orders.md) | In a row of the database, never in etcd |
- [The archive and the log's limit are settings of the cluster](cluster-settings.md)
| [How does anyone see who blocks, at little cost to payments?](seeing-sessions.md) | Sessions publish their state, and one task samples them all |
| [How soon does a vanished client lose its locks?](silent-lock-holders.md) | Within 3 s, since whoever is in somebody's way is probed |
| [Why did proxies make a failover longer?](proxies-and-failover.md) | They paused between their own retries |
| [How does `verify` walk trees that change?](verifying-online.md) | Without a lock |
| [How does `verify` finish at 1.5 TB?](checking-leaves-on-the-stores.md) | The stores check the leaves, and send 8 bytes about each |
- [Who is acting when stored code runs](owner-scope.md)
- [PostgreSQL's isolation specs, run to their ends](isolation-specs.md)
- [Dividing the match of a regular expression](dividing-a-match.md)
- [A verdict on each listed difference from PostgreSQL](differences-that-stay.md)
- [Judges that had been loosened](strict-judges.md)
- [Who knows how old the last backup is?](metrics-of-safekeeping.md)

## Checking, and what it found

- [Checking the log](checking-the-log.md) with a model, a simulation and planted bugs
- [Simulating the whole cluster](simulating-the-cluster.md), and judging it by a bank
- [Checking the running cluster from outside](checking-from-outside.md), and
  [the bugs that this found](bugs-found-by-faults.md)
- [Bugs found by reading](bugs-found-in-review.md)
- [What an operator and an attacker found](operations.md)
- [Schema changes beside the traffic](online-schema-changes.md)
- [A fresh start](fresh-start.md)
- [What comparing with PostgreSQL found](differential-test.md)
- [What `make test` costs](build-time.md)
- [Running the tests side by side](quick-tests.md)
- [What became of each bug of 0.3.0](bug-outcomes.md)
- [What became of each bug of 0.5.0](bug-outcomes-of-0.5.0.md)
- [Where the manual of 0.3.0 contradicted itself](contradictions-of-the-manual.md)
- [Two suspected losses that did not repeat](suspected-losses.md)
- [Reruns of unexplained runs](reruns-of-unexplained-runs.md)

## Measuring, and what it found

- [A rig that shows what happens at full size](workbench.md), a light client, and the scoreboard
- [Where a payment's time goes, and what stands in the way](where-the-time-goes.md)
- [Refill, repair, backup and restore with 102 GiB on 61 machines](a-sixteenth-of-full-size.md)
- [Where the time goes with 204 GiB on 69 machines](an-eighth-of-full-size.md)
- [What the sizing guide rests on](sizing-measurements.md)
- [The main job's results, run by run](results-over-time.md)
- [The threads behind the log](log-threads.md)
- [What the nodes behind the primary carry, and what a storage node costs](floors-behind-the-primary.md)
- [A standby that replays without a barrier, and a takeover that finds it behind](replay-without-a-barrier.md)
- [Winning back what the log's own thread cost](winning-back-the-log-thread.md)
- [Workloads other than the yardstick](other-workloads.md)
- [The engine without SQL](engine-benchmark.md)
- [What monitoring and TLS cost](cost-of-monitoring-and-tls.md)
- [Payments beside reports, bulk changes and backups](working-day.md)
- [Where payments wait beside other work, and between zones](where-payments-wait.md)
- [Runs on separate machines](separate-machines.md)
- [Runs with more memory nodes, clients or data](scale-out.md)
- [Waits when nodes fail, run by run](fault-results.md)
- [The verdict on each promise, check by check](verdicts.md)
- [Further figures of 0.3.0](figures-of-0.3.0.md)
- [The figures of 0.5.0](figures-of-0.5.0.md)
- [What the fixes of 0.4.0 cost the main job](cost-of-the-fixes-of-0.4.0.md)

## The five trade-offs

For these, both sides were built, committed and measured on the main job. The losers can be checked out and run.

| | Kept | Lost | The loser's commit |
|---|---|---|---|
| [1](what-crosses-the-wire.md) | Send redo to the memory nodes | Send changed pages whole | `18752c8`; with SQL, the tag `baseline` |
| [2](what-crosses-the-wire.md) | Fetch slices | Fetch whole pages | `61a4f72`; with SQL, `1a070ec` and `SPILLWAY_SLICES=0` |
| [3](pipeline-prefetch.md) | Prefetch for a whole pipeline | Fetch as each statement needs it | `d0f6f25` |
| [4](flusher-on-storage-nodes.md#trade-off-4-both-sides-measured) | Build durable pages from redo | Take them from the memory nodes | `476bfe9` and `--images-from-memory` |
| [5](links-and-batching.md) | One shared link to each memory node | A link for each worker; workers set aside for the links | `1a070ec` and `SPILLWAY_LINK_PER_WORKER=1` or `SPILLWAY_DEDICATED_WORKERS=2` |

## Mending 0.5.0

- [The work that was set aside after 0.5.0](work-set-aside.md)
- [Who hears that a transaction is lost](lost-transactions.md)
- [Restarted keepers wait for the record (known-84)](waiting-for-the-record.md)
- [Work begins only when it has the memory to end](admission-by-memory.md)
- [A record of the keys that are in doubt](a-record-of-doubts.md)
- [What the fixes of 0.5.1 cost the main job](cost-of-the-fixes-of-0.5.1.md)
