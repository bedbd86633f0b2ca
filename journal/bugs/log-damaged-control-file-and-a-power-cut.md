# A power cut with one damaged control file needs the operator

## How it showed
Found by [an independent test of elections](log-six-finds-in-elections.md). All nodes restarted, with both copies in one keeper's `log/control` overwritten.
`status` said to bring back a disk that was there. 0.3.0 healed.

## Cause
The keeper's id is lost with that file, so it looks like an empty directory, which cannot answer for a member.

## What is fixed
Only the message, which names both causes. The wait is open, and no fix was tried: it needs a second home for the id, with its migration.

## Test
`test_a_power_cut_with_one_damaged_control_file_heals`. Its case `by_itself` is an expected failure.

## A design that would not do
By reasoning, a second file with the id alone is unsafe. The keeper would answer for its seat and have forgotten a replacement, which lets former keepers elect.
That file must hold the membership too, and be written before each is acknowledged.
