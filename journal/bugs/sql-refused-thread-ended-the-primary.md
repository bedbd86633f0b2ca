# One statement ended a primary that was refused a thread

## How it showed

An independent test lowered the primary's `RLIMIT_NPROC`, and sent a 1 within 60 pairs of brackets. The process ended with an uncaught `std::system_error` (H2).

## Cause

A deep or long statement is parsed on a thread of its own, and nothing caught the refusal to start one.

## Fix

The statement fails with `53000`, which names the cause. Stored views and functions, and a standby's readers, are parsed by the same code.

The other threads were looked at. `BlockingCalls` and the resolver already catch a refusal. The rest start with a process or a command.

## Tests

`test/operations/test_refused_thread.py`.

## Cost

None.
