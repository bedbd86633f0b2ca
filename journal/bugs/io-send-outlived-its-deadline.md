# A write to a peer that had shut down and did not read could outlive its deadline

## How it showed

When the delay line between zones moved from threads to tasks, its test of a receiver that stops reading hung. A cancelled task never came back from a write.

## Cause

After a deadline, `Ring::perform` cancelled the request once and then waited without limit. That cancellation did not end the send. We take it that the
peer's shutdown keeps waking the request in the kernel, which does not find it while it retries; we did not trace that.

## Fix

The request is cancelled again in each turn until it has ended.

## Tests

`DelayLine.ReceiverThatStopsReadingStopsTheSenderAndIsSeenToClose` hangs without the fix. `RealSocket.AWriteToAPeerThatHasShutDownAndDoesNotReadEndsByItsDeadline` tells the story on a plain socket.

## Cost

None for a request that ends in time.
