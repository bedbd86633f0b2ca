# `--trust-disk` did not count while etcd's first member was down

## How it showed
Found by an independent test with three members of etcd. A zone was lost with a keeper and the first member. The other keepers were started with `--trust-disk`, and no primary came. It did if the lost member was the last in the list.

## Cause
A call of etcd tried one member, and left the next to the next call. The check of the flag made only one call. So did `release-page`, which then believed any keepers.

## Fix
The flag [does not depend on etcd](log-trust-disk-counted-twice.md), so the reported case must remove the file, whichever member is down. A client's first read tries every member.

## Tests
`test_the_word_counts_and_commands_work_while_the_first_member_of_etcd_is_down` in `test/log/test_operators_word.py`, and `Etcd.TheFirstReadTriesEveryMember`, which fails without the fix.
