# A COMMIT that got `53000` had sent its NOTIFY

## How it showed

An independent test of the drivers found it, with two storage nodes paused. A sender that retried notified twice, and a refused UNLISTEN had taken effect.
After such a refusal, a listener was also sent the payload of a commit that was then lost.

## Cause

A transaction without writes has no commit in the log, so the gate saw nothing to call in doubt. The session lived on, and took all up to its own last commit for durable.

## Fix

What a commit has done to channels counts as a commit. If it cannot be confirmed, the connection ends with `08007`. Taking a notification back is not possible, since a listener may have it.

## Tests

`Confirmation.WhatACommitHasDoneToChannelsIsNeverCalledRefused`.

## Cost

In an outage, such a statement costs its connection.
