# A keeper whose address had two spellings counted as two clocks, and as two nodes

## How it showed
Found by the tester of the fix for [two clocks](backup-two-clocks.md), also on `22bcb8f`. `--create` had named the keepers otherwise than `--listen`, and one clock of three was 30 days ahead.
A backup was dated by it, and `expire-backups --keep-days 7` on that machine removed one that was 5 s old. `status` of such a cluster stayed Degraded.
Its fixer found that `drain-storage` took a voter for an unused keeper, and struck it off the list of nodes.

## Cause
etcd lists a keeper by `--listen`, and the membership by `--create`. `backup` asked it under both addresses, so the two latest clocks were the same one.
`status` and `drain-storage` looked for the one address among the others.

## Fix
`backup` reads only the clocks of the voting members, under their own spelling. An admitted keeper tells in its status how its writer spells it, and `status` and `drain-storage` go by that too.

## What remains
Orders name a keeper by `--listen`, so `replace-storage` refuses its name. A keeper that is down, catching up (as the tester of this fix found), or of an earlier version, does not tell its other spelling: `status` then names it twice,
and `drain-storage` still strikes it off. Mending that means changing what etcd and the orders record, which was not tried. It is the known issue "orders about a keeper with two spellings".

## Tests
`test/backup/test_keepers_with_two_spellings.py`. Its last two tests are expected to fail.

## Cost
A node's status has the new field `address_among_keepers`, which earlier versions pass over.
