# Records only forbid

Three ways to lose commits had one root: something that can be rolled back was taken as permission.
[An old record in etcd confirmed former keepers](bugs/log-old-record-confirmed-former-keepers.md), [a sound one was not asked](bugs/log-former-keepers-beside-a-sound-etcd.md),
and [an old one let `--trust-disk` count again](bugs/log-trust-disk-counted-twice.md).

An old copy of a record says less than the truth, never more. "The log has reached epoch 9" stays true in any copy. "The log has not moved on" can be read from none.
So a record may forbid, and only the keepers themselves or a fresh act of the operator may permit.

## Options

| Option | Verdict |
|---|---|
| Detect a restored etcd by its Raft index | It was built, and health probes defeated it. A copy of etcd's directory always did. Removed |
| Let etcd and a database node confirm together | Snapshots of machines take both back. It only makes the loss rarer |
| Let any newer membership forbid | A step is recorded before it is sent, so a power cut in between would need the operator. The model finds that. Such a step asks only for the newcomer's answer |
| Wait for etcd after every power cut | A lost etcd would stop a plain restart, against H3, and a restored one would still say nothing |
| Let `--trust-disk` on a majority overrule a proof of age | That word is given when a keeper is gone, by an operator who expects no loss. It takes the word for every disk |
| Record the durable position in etcd too | An idle log moves on by its ticks, so an etcd that nobody compacts would fill. Database nodes keep it, and are asked |
| Let each memory be overwritten once a copy has been vouched for | Tried first. A standby that was killed before it had saved the news forbade the next start. So the new writer takes an epoch above all that are remembered, and earlier epochs forbid nothing |
| A word that needs no flag: every start makes the file | Whoever tidied a directory would vouch for it |

## What it costs

- If most keepers restart and one has an empty disk, service waits for the operator, also with etcd up. So does a new cluster of which one keeper was never created.
- `--trust-disk` and `--adopt-users` always need their file removed.
- Putting back a copy of the keepers needs `--trust-disk` on each, if anybody remembers what followed.
- A start of the whole cluster, a new one too, first asks etcd and the other database nodes. The time limits are 0.75 s and 0.7 s. A failover asks nobody.
- A database node rewrites `roster.json` once a second. Nothing changes on a commit's path.

## What no protocol can tell

Take two runs. In the first, A, B and C hold the log, and at time T the power fails. All come back, and etcd stays down.
In the second, C and a database node go down at T, and the disks of A and B are copied. The log moves to A, D and E under another database node, and takes commits.
Then A and B come back on their copies, with C and the first database node, while D, E, etcd and the other database node are silent. Only A is a present keeper with an old disk, so A1 holds.

Every process that runs has the same bytes on its disk in both runs, and gets the same messages. Clocks do not help, since a power cut may last any time.
So a protocol does the same in both. H1 and H3 demand a primary in the first run, and D1 forbids one in the second.
Only a counter that cannot be rolled back, or a person at every power cut, would separate them.

It is one of the README's limits, and [such a primary stops once somebody who knows better is back](late-evidence.md). SPIN finds it in `spec/former_keepers.pml` when several disks are old and no record forbids. Wiping the disk of a keeper that was replaced, and its copies, rules it out.
