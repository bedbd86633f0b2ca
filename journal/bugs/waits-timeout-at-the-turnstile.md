# Neither a timeout nor a cancel request ended the wait for a turn

## How it showed

A review of the promises found that X1 and W11 had been narrowed for it.

## Cause

The timer began after the turnstile, and those in its line slept until they were called.

## Fix

The time in line counts towards the first statement's timeout. Those who have waited for 200 ms are woken that often to look for a cancel request. Either leaves the line, and gets `57014` (G5).

## What is left

Without a timeout, the wait is as long as the line. A bound of 100 ms was [built and measured](../crowds.md#overload): it only moves the wait to where transactions hold locks,
and the rate fell from 28,000 to 9,500 a second. Refusing instead would fail clients that never asked for a limit. [A later change](../logins-and-overload.md) refuses after 5 s.
There is no third way. At 28,000 a second, a line that is 100 ms long holds 2,800 clients. Of 10,000, the others must then be running or refused.

## Tests

`Waits.AStatementTimesOutAtTheTurnstile` and `Turnstile.ATimeoutOrACancelRequestEndsTheWaitUnderOverload`.

## Cost

Under overload, clients with a short timeout get errors where they used to wait. The rate under overload was not measured again.
