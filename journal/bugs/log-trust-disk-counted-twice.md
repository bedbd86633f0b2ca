# `--trust-disk` counted a second time

## How it showed
Found by an independent test of the log. The operator vouched for keeper A while etcd was down, and left the flag in its settings. After a second outage A came back from an earlier snapshot, and voted at once. 100 acknowledged rows were gone.
The same happened if etcd had seen the first use, and was put back from a copy.

## Cause
A use was noted in the directory and in etcd. If neither had the note, the flag counted, though both can be old.

## Fix
OF3: the flag counts only when the operator removes a file that this very start has made. etcd is not asked. `--adopt-users` had only the note in the directory, and follows the same rule, in `src/io/one_time_flag.h`.
Emptying the directory of a running node also removed the file, and counted as the word. It does not.

## Tests
`test_an_old_disk_is_not_trusted_on_a_used_word[etcd-missed-it]` and `test_the_word_counts_once_the_operator_has_confirmed_it[etcd]` in `test/log/test_operators_word.py`, and `test_the_operator_can_have_unsealed_users_adopted_*`.
Two of the reported cases begin with a flag that counts at once beside etcd. That start cannot be told from the second one, so they must remove the file too.

## Cost
One more step for the operator. With `--adopt-users`, a node that already leads takes over a second time.
