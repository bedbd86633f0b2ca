# The simulation called a true 23505 wrong, because the server stopped just after it

## How it showed

Found by the simulation (seed 4014280 at `22bcb8f5`): "P5: CREATE UNIQUE INDEX ... was answered with E(ERROR 23505) closed".

## Cause

The judge was wrong, and the answer right. The workload makes duplicates on purpose: row 82 had code 82, and a commit had just given that code to row 83.
The judge allows that error, but did so only if ReadyForQuery followed. The primary was stopped between the two messages.

## Fix

An error that a statement can earn is no wrong answer, whatever follows it. The lost connection is judged as any other: it breaks L2 if service is owed.

## Tests

`WrongError.IsNotAFairOneAfterWhichTheServerStops`. The seed takes the same course, and passes.

## Cost

None.
