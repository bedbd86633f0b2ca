# A liar and a keeper that lagged made the log abandon a `DROP USER`

## How it showed
Found by the fixer of [users that vanished](users-vanish-after-going-back.md), by reading, and part of the known issue "replayed seals". A and B hold the drop, and C lags.
A denies having it, and wins an election with C. The floor then lies in an abandoned history, and the user is back. With a C from before the first sealing, A could make up users.

## Cause
That was taken to look exactly like a copy that is put back. It does not: a copy restarts every keeper, and leaves none that holds the lost point.

## Fix
EL8. The candidate knows the point of each floor and each sealing. It takes no log that lacks one, while a voter holds it, or has been admitted on its timeline all along.
If the voters have restarted, all keepers must answer anyway, and an honest one holds every durable point.

## Tests
`ElectionAfterADrop` in `src/log/protocol/election_test.cc`. `test_a_copy_that_is_put_back_has_its_users` still passes.

## Cost
None while at most a minority of the disks lack something. If `--trust-disk` is given for a copy that lacks such a change, beside an admitted keeper that lacks it
too, nobody takes over until that keeper is restarted with the flag as well.
