# One keeper's archive could bring a dropped user back

## How it showed

A reading of the code found it. One keeper postpones the ticks in its copy of the archive by a day, and mends the checksums. A restore to a time after a `DROP USER` then ends before it, and the user logs in.

## Cause

A restore took each stretch of the log from one node, and checked only its checksums. The head in the label says nothing about later changes.

## Fix

`CopyComparer` holds each excerpt against every other node's copy: the records of the wanted shards, and where the wanted time falls. A difference fails the restore, and the error names both files.

A majority would let the restore go on, but a liar can archive under several names, and one confirming copy may be its own. Comparing only the head's page is not enough either, since forged redo can lead the tree to another page.
A digest in each excerpt would spare the network, but every probe would pay for hashing, and the servers' cache serves only those who ask for records.

## Tests

`test/security/test_forged_archive.py`.

## What is left

Log that only one keeper has archived is taken on its word, since refusing it would lose commits when the other copies are gone. That includes log which the liar adds after the others' end.
`test_nor_is_one_that_no_other_node_has` is expected to fail. Closing that takes a signed head in the archive, with its time. `check-backup` asks for no records, so it notices a forged tick, but not a forged record.

## Cost

A restore reads every keeper's copy of the archive, where it read one. With about 320 MiB of log in the page cache, on three busy cores, reading it took 1.8 to 2.0 s in three runs. With 0.5.0 it took 1.0 and 1.1 s in two.
