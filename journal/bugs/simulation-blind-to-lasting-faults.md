# The simulation could not see what goes wrong under faults that last

## How it showed

Found by the review of `8dac77e`: it reproduced log 1, 4 and 6 and store 1 by hand, and no seed had met any of them.

## Cause

Progress was judged only after everything had been healed, or under a single outage. No disk hung, no link had a bandwidth, no name
was used twice, and `status` was asked only when all was well.

## Fix

L4 and S1 in [the simulation](../../test/simulation/README.md#one-run), and those faults. They found
[room that the disks lacked](log-room-that-the-disks-lack.md), [a hung keeper that was counted on](log-hung-keeper-counted-on.md) and
[nodes that `status` had not asked](status-nodes-that-etcd-has-forgotten.md).

Faults that last begin only when no order is under way. A disk that stays full fills only 1.5 s after the other faults, so nothing judges a log
that outgrows a full disk just before a second keeper is lost.

## Tests

The old logic is planted again by four patches in `test/simulation/planted_bugs/`. The first seed that found each:

| Bug | Patch | Seed |
|---|---|---|
| log 1 | `old-order-answers-a-new-one` | 10 |
| log 4 | `dead-keeper-counts-as-room` | 30 |
| log 6 | `stranded-primary-stays` | 46 |
| store 1 | `empty-store-feels-well` | 36 |

## Cost

A seed takes about half a second of CPU time.
