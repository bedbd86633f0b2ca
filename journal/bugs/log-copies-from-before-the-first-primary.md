# Copies from before the first primary served an empty database

## How it showed
Found by [an independent test of elections](log-six-finds-in-elections.md). All keepers went back to such copies, and a primary led without a word, although it and etcd knew better.
With two, `status` said to empty the third.

## Cause
A log that has had no writer was taken for a second restore, against which no record counts.

## Fix
A restore draws new ids, and a copy keeps them. So a record counts against such a log if it has seated one of its directories, and so does the third keeper's membership.
Half of the id is drawn by `--create`, so that a copy which never ran is known too.

## Tests
`test_copies_from_before_the_first_primary_elect_nobody` and `test_two_such_copies_catch_up_from_the_third_keeper`.
`Histories.AKeeperThatIsLeftOver*` let such copies stand for a second restore, and so demanded the wrong advice. It creates the directories anew instead.

## Cost, and what remains
An image that is used again under the same cluster id needs `--trust-disk` on every keeper. [Copies that never ran](log-copies-that-never-ran.md) needed two more steps.
