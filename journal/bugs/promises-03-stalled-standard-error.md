# If the primary's standard error did not drain, its clients hung

## How it showed

With the pipe of its messages full, one wrong password stopped a worker of the primary with all its sessions. `status` said
Healthy, and nobody took over.

## Cause

The worker that made a message wrote it, with a blocking call and under a mutex.

## Fix

Every kind of node writes its messages from a thread of their own (`cli/node/message_sink.h`). The caller waits up to 20 ms for
that, so a crash loses no message while the descriptor drains. Beyond 256 KiB messages are dropped, and their number is reported
later. A failed CHECK ends the process within 5 s even if its report cannot be written.

## Tests

`MessageSink.APipeThatNobodyReadsHoldsNobodyUpAndTheLossIsReported` and `test/operations/test_stalled_stderr.py`.

## Cost

One more thread in each node, and two changes of thread for each message. Messages can be lost while standard error is stalled.
