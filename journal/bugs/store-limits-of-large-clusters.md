# Among many storage nodes, an order never ended, another ended too soon, and a cut stopped all writes

**Found by:** An independent record of clients' requests, with pages spread over many stores (record2-1, record2-2, record2-4).

| How it showed | Cause | Fix |
|---|---|---|
| With 64 storage nodes, `replace-storage` never ended | The old keeper kept its shards until the newcomer had a place, and a full placement has none until the old one has gone | In a full placement it gives them up at once. They then move twice |
| With 22 stores or more, a cut between them and the keepers stopped writes, although the primary reached all | The primary carried 64 tunnels for the whole cluster, and a store needs at least four | It carries eight for each node, and at least 64 |
| Beside five keepers, `add-storage` ended with "holds 0 of 256 shards" | No shard was on its way to the newcomer yet, since each was dropping its surplus copies | While it lacks its share, the order waits for all moves |

**Tests:** `AKeeperIsReplacedAmongAsManyNodesAsThereMayBe`, `ManyStoresFollowTheLogThroughThePrimaryWhileTheyAreCutOffFromTheKeepers` and `test_the_first_store_beside_five_keepers_has_its_share`.

**Cost:** During such a cut, the primary has up to 512 tunnels, each with two tasks and 64 KiB of buffers.
