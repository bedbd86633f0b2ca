# Without io_uring, sessions ended without `57P01`

## How it showed

An independent test of the log found it, at a switchover.

## Cause

A cancelled task's send is queued and cancelled at once. io_uring tries it first, and the epoll ring did not.

## Fix

The epoll ring tries a queued request once before it cancels it.

## Tests

`test_a_switchover_gives_57P01_without_io_uring` in `test/log/test_what_waiting_clients_hear.py`.

## Cost

None.
