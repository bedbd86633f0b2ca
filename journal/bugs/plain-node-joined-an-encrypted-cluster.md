# A node without the master key joined an encrypted cluster, and stored its rows in the clear

## How it showed

In [the review of encryption](../encryption-at-rest.md#the-review), a keeper was started with an empty directory and without the setting. It copied all rows and archived them in the clear, and `status` said Healthy.

## Cause

Each node decided for itself. Nothing recorded that the cluster was encrypted.

## Fix

Each storage node remembers that in an empty file, and every handshake tells whether the cluster is encrypted and whether the sender's disk is. A plain disk is then refused all services but status and upgrades.
A node that is created with a key knows from the start. A cluster that is encrypted by replacing its nodes learns it from the primary, once that has met every keeper and page store with an encrypted disk.

| Not chosen | Why |
|---|---|
| A field among [the cluster's settings](../cluster-settings.md) | The primary reads those after its takeover, by when it may have sent log. Page stores have no copy |
| An encrypted node refuses every plain one | Encrypting a cluster node by node would stop it at the first |
| Believing any one storage node | One that was taken over could have all nodes of a plain cluster turned away. A primary believes two, and its election has heard a majority |
| Refusing a database node that lacks the setting | It needs no key. It now encrypts its temporary files as soon as it has met an encrypted storage node, which is before it has any row |

A backup server without the key was already refused a backup, and gets the archive only encrypted.

## Tests

Two of `Handshake.*`, and in `test/security/test_encryption_at_rest.py` those of the lost setting and of replacing the nodes in turn.

## Cost

Encryption cannot be turned off in place any more. That takes a dump and a new cluster.
