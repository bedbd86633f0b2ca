# Old copies of most keepers elected a primary without a word

## How it showed
Found by an independent reading of the documents, which admitted both cases. If most keepers came back on old copies of their disks, a primary started without the later commits.
So it did if one came back on an old copy and another on an empty directory. Both lie outside A1, but the loss was silent, and the cluster often had proof of it.

## Cause
Nothing compared the keepers' logs with what others had seen.

## Fix
A database node saves a durable point of the log once a second, and etcd has the epoch. Keepers that all lack either [elect nobody](../records-only-forbid.md). An empty directory is no word for the others.

## Tests
`test/log/test_old_copies.py`, and `Election.RestartedKeepersElectNobodyIfAllLack*`.

## Cost, and what remains
A copy that is put back on purpose needs `--trust-disk` on every keeper. Copies from the last second before all database nodes died pass unnoticed, and so do copies from the present epoch if only etcd is left to ask.
