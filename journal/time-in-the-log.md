# Time in the log

## The problem

The log had no time. Each keeper stamped its archived copy with the moment at which it saw that log become durable, and a restore weighed those
stamps by 13 rules, helped by notes that each keeper wrote once a second. A stamp is late whenever its keeper was away, restarted or without a
primary, so every fault needed a rule. Seven known issues remained: three in which a restore or an expiry lost data with an exit of 0, and four
refusals of times that were there.

## Where the tick goes

| Option | Why not, or why |
|---|---|
| A time in each commit's group | 8 to 16 bytes on a payment of about 200, for ever |
| The writer closes each batch with a tick | It costs a committer nothing, and was the first plan. But a batch reaches a keeper in pieces, so a commit can be acknowledged and its tick be cut off by a failover. That is the old bug again |
| A committer appends a tick first, if the last is a millisecond old | Chosen. Every prefix of the log dates all its commits. A payment pays one reading of the monotonic clock and one shared load, outside the latch. The log gains at most 27 KB a second, which is 0.1% at 120,000 payments a second (computed) |

A commit thus counts from when it was asked for, and not from when it became durable. A restore may have a commit whose client was still waiting.

A tick is a group whose kind, in four spare bits of its size, says that a sized preamble comes before any records. Readers of records skip
preambles without knowing them. A later kind can mark a commit in the commit's own group, and the change feed alone need read it.

## Whose clock

The objection to a time in the log was that one clock decides. So it is the median of the primary's and the keepers' clocks.

- **A majority of those heard** would let a primary and a keeper on one machine set a wrong time while a third node is down. So setting the time takes a
  majority of all clocks.
- **Always a majority of all** leaves no time with one wrong clock beside one dead keeper. So half may carry on a time that was agreed in this epoch.
- **A wall time that never falls** turns one minute with all clocks a year ahead into a year without point-in-time recovery. So it stands still for a
  minute at most, and then falls. The running time never falls, and a restore uses it to see most such excursions and refuse the times within them.

## The end of an archive

No file shows that nothing follows it, not even a record of a clean stop, since the archive may be a copy made during that stop. So the keepers
confirm the end, or the operator does. The label names the keepers, and the directory of a cluster made by `up`, so that a check beside a running
cluster needs no new flag.

One part of the notes had to stay. A client hears of its commit before the keepers know it to be durable, so if the primary dies and none follows, no
keeper would archive it. A keeper without a primary now writes that tail to a file of its own. It needs no majority: a commit that only one keeper
holds was of unknown fate, and may be restored or not.

## What it cost

An idle log is no longer still. That showed in three places that had taken a still log for granted: the flusher's wait for quiet, a checkpoint each
second for nothing, and a keeper with a hung disk whose answer to a survey queued behind a save of its control file. The last was a bug under load
already. One cost stays: an idle keeper now writes to its archive, so it too cannot be stopped while that local disk hangs.

## Expiry

It judged a backup by the names and sizes of its files, so one flipped bit in the newest removed the last good one. It now builds every page of each
backup that it counts, and only when something would go. Days must have passed by the running time too; a floor by count would not have helped,
since `--keep` is one.

## The rules for clocks

Each keeper's answer to a round of the lease carries a reading of its wall clock. The round's start and the answer's arrival bound that clock's
offset. The wall time is the median of the primary's and the voting keepers' clocks. Where the bounds allow it, that is the primary's own clock.

| The clocks | The ticks |
|---|---|
| More than half of all of them are within 0.5 s of the median | Have that time, agreed |
| Only half are, or can be heard, and they continue the time agreed in this epoch | Have their time, agreed |
| Neither holds | Go on from the last agreed time by the monotonic clock, not agreed. The metric `clocks_disagree` is 1, and commits go on |
| Most are set forward by over 0.5 s | Follow, and the first says so |
| Most are set back | Stand still until the clocks have caught up, or follow them if that would take over a minute |

Each keeper remembers the latest tick that it has held, in its control file, and names it when it votes. A new primary goes on from the latest.
