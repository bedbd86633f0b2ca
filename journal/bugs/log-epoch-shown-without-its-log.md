# A keeper that showed an epoch without its log hid that the epoch was lost

## How it showed
Found by an independent test of [the file `log/seat`](log-damaged-control-file-and-a-power-cut.md). One keeper missed an epoch, one went back to an old copy, and one had a damaged `log/control`.
The commits of that epoch were lost without the operator's word if the damaged keeper had met the primary again, or if etcd was wiped. With the word, slots survived the loss.

## Cause
A keeper that had adopted the epoch counted as having its log. The seat's epoch was no proof by itself. And whether the log had gone back was judged by that epoch.

## Fix
Records are compared only with keepers that have not lost their log, and the newest membership that any keeper shows counts as one more record (RL4).

## Tests
`Election.AnEpochThatIsShownWithoutItsLog*`, `test_a_keeper_that_met_the_primary_hides_no_lost_epoch`, `test_a_seat_alone_proves_a_lost_epoch` and `test_giving_up_an_epoch_beside_a_bare_seat_loses_the_slots`.

## Cost, and what remains
A rebuilt keeper that has the log again, but no vote yet, does not answer a record either.

An old copy does not know of its loss, and needed [another fix](log-old-copy-met-the-primary.md).
