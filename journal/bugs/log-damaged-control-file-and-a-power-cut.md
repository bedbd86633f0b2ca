# A power cut with one damaged control file needed the operator

## How it showed
Found by [an independent test of elections](log-six-finds-in-elections.md). All nodes restarted, with both copies in one keeper's `log/control` overwritten.
`status` said to bring back a disk that was there. 0.3.0 healed.

## Cause
The keeper's id is lost with that file, so it looks like an empty directory, which cannot answer for a member.

## Fix
The file `log/seat` repeats the id and the membership, and is written first whenever either changes. A keeper that has lost its control file starts from it:
without a log, but as the member that it was. A directory of an earlier release gets the file at its first start, or once its disk has room.

A second file with the id alone would be unsafe. The keeper would answer for its seat and have forgotten a replacement, which lets former keepers elect.

An independent test of this fix found that the epoch in that file hid from a record that the other two lacked it. Records are now compared only with keepers that have a log.

## Tests
`Election.ASeatWithoutALog*`, `test_a_power_cut_with_one_damaged_control_file_heals`, whose case with an operator now damages both files, and `Identity.AKeeperThatLosesItsControlFile*`.

## Cost
Two more durable writes on each keeper at a takeover or a step of a replacement, and 64 KiB. With both files damaged, the disk counts as empty.
