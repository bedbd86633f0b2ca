# An old copy that had met the primary hid a lost epoch

## How it showed
It was left over from [an earlier fix](log-epoch-shown-without-its-log.md). One keeper missed an epoch, and the other two went back to old copies.
One of those met the running primary, and adopted its epoch. After a power cut, another database node was elected without that epoch's commits, although etcd had the epoch.

## Cause
Adopting an epoch counted as having its log. The keeper had heard how far the log was durable, but stored that only up to its own end.

## Fix
A keeper stores the writer's durable position in the same write as the epoch, and then once a second, however short its own log is. Its ballot shows that point, and some voter must hold it (RL5).
And etcd gets an epoch only once its marker is durable, so some voter must have log of that epoch (MR3).
Both only forbid. Both name log that a majority had stored, so a power cut with one old disk still heals (RL2).

| Option | Verdict |
|---|---|
| Demand the marker of every epoch that is shown or remembered | A writer may die before its marker is durable, and that must heal. A standby remembers such epochs |
| Demand it only for etcd's epoch | Kept, but not enough: the primary can always send its marker, and etcd may be wiped |
| Call a keeper incomplete when it finds itself behind | Two keepers that merely lag at a power cut would stop the cluster |

## Tests
`ElectionAfterAMeeting.*`, `test_a_keeper_that_met_the_primary_hides_no_lost_epoch[old_copy]` and `test_a_copy_that_met_the_primary_alone_proves_a_lost_epoch`.

## Cost
The control file, now of version 5, and the messages `Elected` and `Ballot` have eight bytes more. A commit's path is unchanged.
Copies that were put back beside a running writer now need `--trust-disk` even if nobody else remembers that writer. `Histories.ACopyThatIsPutBackBesideAWriter*` had expected that loss to pass without the word.
