# One signed head for users and orders

## The problem

In 0.2.0 each user had a seal of its own, and the database nodes remembered up to 4,000 *floors*, the oldest stamp that still counted for
each. Whether a dropped user stayed away thus depended on what some node happened to remember. Seven entries in [bugs/](bugs/README.md) added
a common floor, adoptions, succession keys and waits for saves, and three known issues were left:

- **Replayed seals.** A revocation was acknowledged after a second whether or not anybody had stored its floor.
- **Missed secret.** A node that had not seen the last secret could not tell its seals from a forger's.
- **Users of a slow clock.** Stamps came from the wall clock, so the common floor could pass a true row.

## The choice

One head covers all rows, and a revocation is acknowledged only when a quorum holds it that every successor must ask.
[The manual](../docs/internals/signed-head.md) has the rules. The options below were reasoned about, and only the chosen one was built.

**Who remembers the head?** The first idea was to wait until all keepers had synced the commit. That is not enough: a liar need not cut the log.
It can serve an old page, or win an election with a tail that writes the old rows back. So the keepers hold the head outside the log, in a file. A
service of its own carries it, which leaves the log's protocol and its model alone, and serves the database nodes too.

**How does a new secret learn of the old one?** The plan was for key files to carry the former public keys. But a leaked key would then be trusted for
good, although a leak is the reason to change the secret, and the operator would have to keep the old files at hand. The keepers answer this too: if
a majority hold heads by one signer, an honest one got such a head from a true primary. That trust ends by itself with the first head by the new key.

**One digest, or one for each row?** With one, a single forged row locks out every user, where 0.2.0 lost only that row. With one for each row, the
head grows by 32 bytes for each grant, and must fit in etcd. So the digest has 256 parts, and a head has 8.6 KB at most. A change hashes only its own part.

**Where do logins read?** Checking a page against the head at each login needs the whole bucket, and races with changes. So the primary checks
the rows once, and keeps them in memory. A login now verifies no signature. The price is a limit of 32 MiB, and a takeover that reads all users.

**What orders heads?** A plain counter fails when a primary dies with three undurable heads and its successor signs one: the forger's third
outranks it. Epochs alone fail since a restore counts them anew, and the clock was the cause of a known issue. So each primary adds its epoch to a generation.

## Traps

- One key for the head would make any two changes of users conflict under REPEATABLE READ. Each head has its own.
- Making the head from what the transaction reads back would sign a forged row after `ROLLBACK TO`.
- A keeper that takes a head ahead of its log forgets the one before. A liar could then have the log abandon the new one.
- A repeated `REVOKE` changes nothing, but must not be acknowledged while the first is still unsafe.
- 0.2.0 took a floor for valid if it lay before the start of a restored log. With one head that would hide users after a second restore to a later time, so a point names its history.

## What cannot be had

The first primary of a restored log believes the backup, since nobody remembers that log. A liar can still hide users, as it can any row.
And a node that remembers nothing, with no etcd and a bare majority, cannot tell a liar from a keeper that has missed nothing. It admits only the administrator.

## Which heads count

| A head | Counts if |
|---|---|
| By the present key | The log includes its point. So a restore, or a copy that is put back, has the users of its time |
| By another key, or unsigned | Also, a database node holds it, or a majority of the keepers hold heads by that signer. The primary signs it anew |
| In the pages of a log of which no witness has a head | Always. That is a restore |

If there is no head at all, the log is new or from an earlier version. The rows of 0.2.0 count if their old seals do, by what the node and etcd
remember from that version. The node keeps that memory in `seals-0.2.json`. The rows of 0.1.0 all count.
