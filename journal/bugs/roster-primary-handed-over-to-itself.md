# A primary whose former name was still listed handed over to itself

## How it showed

Found by the tester of the operator's tools. `switchover` on a renamed primary closed all sessions, and then timed out or named the same node.
Found by its fixer, by reading: with two renamed keepers, `status` could say that a cluster was not serving.

## Cause

A former name stays listed at the node's address. The primary skipped only its own name when it looked for a standby, and `status`
judged a keeper by the first name at its address.

## Fix

The primary skips its own address too, and a standby refuses a probe that is meant for another name. A keeper is at work if any name at its address is up.

## Tests

`test_neither_the_primary_nor_a_standby_is_handed_the_lead_under_a_former_name` in `test/operations/test_names.py`, and
`KeepersWhoseFormerNamesAreStillListedCountAsAtWork` in `src/cluster/monitor/survey_test.cc`.

## Cost

None. An older standby ignores the name in the probe.
