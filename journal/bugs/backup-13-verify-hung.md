# `verify` waited for ever for a frozen primary

## How it showed

It was still waiting 75 s after the standby had taken over. `switchover` waited in the same way.

## Cause

Both wait without a deadline, since their work has no bound, and a frozen node keeps its connections open.

## Fix

While `Target::ask_primary` waits without a deadline, it surveys the database nodes each second. It gives up when the node that it
asked has missed three surveys in a row and another leads, or thirty in any case.

## Tests

`test/storage/test_verify_hangs.py`.

## Cost

None known.
