# Keys for each role, and encryption without certificates

**In short.** Channels open with Noise KK between keys that are derived for each role, and are encrypted beyond loopback.
Records in etcd are signed, and epochs have a ceiling. Encryption takes about 5% of the nodes' CPU.
[docs/guide/security.md](../docs/guide/security.md) has the threat model.

## The problem

An attacker's review of `790d261` found three things. The handshake proved a shared secret but was tied to nothing, so a relay
that was registered in etcd passed it on, and then read card numbers and raised a balance. That same secret was on every
memory node, and with it one could take a backup or start a database node. And one vote for epoch 2^59, the greatest that a
message may carry, left no epoch for any later election.

## The handshake

| Option | Verdict |
|---|---|
| Demand TLS with certificates | It needs an authority and a certificate for each machine, it names hosts rather than roles, and our TLS socket [cost 10 to 25%](cost-of-monitoring-and-tls.md#tls), clients included |
| TLS with a pre-shared key for each pair of roles | Only reasoned about. Every memory node would hold the key of the pair (database, memory), and so could play the primary to its peers |
| TLS 1.3 with certificates made from derived keys | Only reasoned about. It would be sound, but OpenSSL's records pass through memory buffers, which adds copies at each end |
| **Noise KK on OpenSSL's X25519, AES-GCM and SHA-256** | Chosen. Each end knows the other's public key already, it adds no round trip to the old handshake, and the cipher reads and writes the channel's own buffers |

The price is that the handshake's 100 lines are ours. The attack tests speak to the nodes through the Python package
dissononce, so a departure from the specification fails them.

KK has a trap when many nodes share a key. Its first message can be forged by anyone who has the *responder's* private key, so
one memory node could write it to another in the primary's name. Only the first transport message proves the caller. On
loopback there would be none, so the caller always sends an empty one, and the server waits for it.

Leaving loopback unencrypted is safe only if "loopback" cannot be faked. A relay can register `127.0.0.1` and forward
anywhere. So the caller names the address that it called inside the handshake, and the server refuses any but its own. Each
end also decides for itself, and either one's wish for encryption wins.

## What it costs

On an AMD EPYC with OpenSSL 3.0, while the machine was busy with other work. `build/io_bench` repeats the first table.

| CPU, both ends together | Time |
|---|---|
| One write of 64 bytes | 0.44 µs |
| One write of 512 bytes | 0.93 µs |
| One write of 4 KiB | 2.5 µs |
| One handshake, with its TCP connection | 0.51 ms |

All that a worker sends to one node in one turn is one write, so a busy node pays the fixed part once for many messages. A round
trip of 16 messages of 512 bytes took 76 µs of CPU without encryption and 79 µs with it. Bulk transfers feel it most: 16 pages
there and back took 266 µs without and 567 µs with.

For payments we used `up --encrypt-loopback` at scale 4096, with 16 memory nodes and 2.4 misses for each payment. In two runs at
22,000 and 29,000 a second, `perf` found 5.2% and 5.1% of all nodes' CPU inside OpenSSL, which is 7 and 10 µs for each payment.
Half of that was on the memory nodes, where each request finds OpenSSL's code gone from the core's cache. So it is the number of
writes that costs, not their bytes, and we expect the share to fall as batches grow.

The machine was too busy to see this in the totals. Runs in turn gave between 88 and 201 µs for each payment with encryption,
and between 107 and 142 without. Two clusters side by side, at 12,000 a second each, gave 164 to 174 µs with and 169 to 187
without. We have not measured the flat-out rate on a quiet machine, or anything on separate machines.

Between nodes on loopback, the path of a message is what it was. Only the handshake is dearer, and a standby makes 30 a second.

## Epochs

| Option | Verdict |
|---|---|
| Refuse a jump of more than N | Two jumps of N, and a wiped keeper, which starts from zero, can never join again |
| Follow a large jump in steps of N | Keepers would manage. But a candidate that hears of a huge epoch from one keeper cannot tell whether that one lies or the others lag |
| **A ceiling that rises with the calendar** | Chosen. It needs no state, and is the same test everywhere. It starts at 2^32, so that wrong clocks matter only after an attack |

No bound helps a memory node, since a hello that is only one too high already locks the primary out. So its fence lapses
after 10 s of silence, which is as safe as the restart that it may undergo at any time.

## etcd

Signing the records was not strictly needed against relays, once the handshake named the address. It is needed for "a delay
only": a database node never forgets a record, so a forged one would have outlived the attack. And `status` prints the
connection string from these records, so a forged database node would have been offered the clients' logins.

## TLS for clients by default

Until 0.3.0, clients' rows crossed the network in the clear unless the operator gave a certificate. libpq and JDBC use TLS whenever it is offered, so a node
beyond loopback now makes a self-signed certificate. It makes a new one in memory at each start: a file would let clients pin it, but a database node must need
nothing from its disk, and each node would have another. TLS is not demanded then, since that would lock out clients that worked before.

## The limits of trust, as built

That trust ends at the rows of a table's or an index's leaves (`src/pool/misses/screen.h`):

| A copy of | Is taken from a memory node only if |
|---|---|
| A leaf, or a slice of one | Its parent, which is in the cache, points to it and gives it those keys of that tree |
| An inner node, a root, or a page of the allocator | It matches the SHA-256 digest that this primary made when the page left its cache |
| A page with roles, grants, orders, definitions of tables or functions, the list of trees, or a large transaction's changes to existing tables | The same |

Anything else is read from storage. So no pointer, fence or map is ever a memory node's word, and it cannot lead a read, a
write, a split, a merge, a fold or a drop to a page other than the one that it was asked for.

A forged row still has its consequences. A statement acts on what it reads, and a forged entry of an index may name any row of
its table. And since a change holds what it overwrote, a change to a forged row does not apply on the stores, which then
[quarantine](../docs/internals/page-store.md#redo-that-does-not-apply) that one leaf.

No page makes the primary crash, read out of bounds or retry for ever, whether it comes from a memory node or a storage node. Its
layout and order are checked when it arrives, and every size in a row before it is followed. What cannot be right fails with `XX001`.
A forged text may reach the client as malformed UTF-8. A storage node that forges the list of trees or a table's definition can keep a
primary from opening, with an error in its log, until you stop that node.

A candidate learns of replacements from the keepers. If it believed any one of them, a storage node that has been taken over could name itself
alone, or addresses of its own, and no honest keeper would be asked. So the primary signs each membership, with a key that storage nodes lack.
One keeper can then prove any number of replacements to a database node that has missed them.

A membership has no signature that can be checked after `--create`, after an upgrade from 0.2.0 or earlier, and after a change of the master secret. Until the next primary signs it, it is
believed only if it has the keepers that the database node remembers, that etcd has recorded, or that `--storage-nodes` names, and as many. For one that `--create` made,
two known keepers are enough if all answer. Otherwise the ballot does not count, and the log names the node that sent it. If you are sure that it lies, empty it.

An old signed value can be put back. A node's former address leads nowhere, or to another true node of the cluster, and the
node corrects it within 3 s. The record of a node that the operator has had forgotten counts only if it was written since, or once that node answers, for each database node that the command has told. An old claim has an old epoch, and an old head has an old counter. An old list of keepers yields to any newer one. A node that runs with the wrong secret counts as a forger, so if it
never had the right one, `status` names it in a warning and not in its table.

Epochs only rise, so one vote for a huge epoch could use them all up. Keepers, memory nodes, candidates and the writer
therefore refuse any epoch above a ceiling: 2^32, plus ten for every second since 1970 (`src/io/epoch_ceiling.h`). No honest
cluster comes near 2^32, so the clocks do not matter to it, and a node that has missed any number of elections is never shut
out. A vote for the ceiling itself takes a database node's or the administrator's keys, and costs one failover. A memory node forgets an epoch
whose primary has been silent for 10 s.
