# A statement whose Parse was refused got 26000 for good

## How it showed

An independent test of drivers found it (drivers-5, drivers-7). psycopg 3.1.7 takes a statement for prepared as soon as it has sent the Parse. After one refusal by `queue_timeout`, or an outage and a later switchover, every `executemany` of that text failed.

## Cause

A statement whose reply was dropped stayed only in the session's cache, which no gateway saves. One whose Parse never ran did not stay at all.

## Fix

The first goes back into the profile when it is used. For the second, the connection keeps the latest 16 KiB of such messages, and parses one when its name is used.

## Tests

`LostTransactions.AStatementThatIsUsedAfterItsParseWasRefusedOutlivesAFailover` and `QueueTimeout.AStatementWhoseParseWasRefusedMayBeUsedPreparedAgainOrDeallocated`.

## Cost

Up to 16 KiB for a connection that has been refused. A failover that comes before the first use still forgets the statement, since other drivers would prepare its name again.
