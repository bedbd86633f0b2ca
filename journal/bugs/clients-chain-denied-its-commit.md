# COMMIT AND CHAIN answered 57P01 for a transaction that was committed

## How it showed

Found by the tester of the clients. A session was terminated while it ran `COMMIT AND CHAIN`. Its only reply was FATAL `57P01`,
which promises that nothing was committed, but the rows were there: 26 times in 302. A client that retries pays twice.

## Cause

After the commit, the statement began the next transaction as any statement does, which fails in a terminated session. Setting
that transaction's modes could be interrupted too.

## Fix

Nothing that follows the commit can fail. The next statement notices the termination.

## Tests

`test/clients/test_terminated_commit.py`.

## Cost

None known.
