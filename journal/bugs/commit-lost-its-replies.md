# A short payment through a gateway got `08007` for the sake of other replies

## How it showed

The independent test of clients' records sent a read of 4 KiB and a payment together. The read was answered, the primary died with the payment committed, and the client got `08007` in place of `UPDATE 1`.
Seed 11029184 of the simulation on 0.5.0 showed the same error after a reset link. It was guessed to be the same bug, and was another.

## Cause

1. A gateway acknowledged replies only with the client's next bytes, and an outcome kept none if not all fitted into 3 KiB.
2. In the seed, the link broke while a pipeline ran. An earlier answer could not leave, and went into the transport's backlog. The next commit had begun already, and recorded no replies, since any backlog made it give up. A client that reads slowly causes a backlog too.

## Fix

An outcome keeps the last replies that fit, and includes the backlog. The gateway acknowledges by itself once 2 KiB have come while later requests run, which keeps the rows small.

## Tests

`RepliesThatHaveArrivedDoNotCostALaterCommitItsOwn` and `ACommitBehindAnswersThatCouldNotLeaveRecordsThose` in `src/pgwire/trunk/continuation_test.cc`, and `LongRepliesAreAcknowledgedWhileLaterRequestsRun` in `src/gateway/gateway_test.cc`.

## Cost

One frame of a few bytes for each 2 KiB of replies at most, and only while a client with requests in flight sends nothing.
