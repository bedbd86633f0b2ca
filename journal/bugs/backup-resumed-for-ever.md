# A resumed backup on several servers never ended

## How it showed

Found by the simulation (seed 3010935 at `978031bf`). With no fault left, the command said every five seconds that a part "was interrupted".

## Cause

A part that is taken up again still has all its pages, and said so at once, although its log had been freed and it was about to start again.
Its seal failed, and was repeated for 5 s. Meanwhile the other parts had ended, and recorded nothing. With less than 5 s of log on the keepers,
they were in that same state at the next try.

## Fix

A part counts as ready only once it has asked for the log that comes next, and has not been told that it is freed.

## Tests

`Backup.APartWhoseLogWasFreedIsNotEndedBeforeItHasStartedAgain`. The seed passes with the fix.

## Cost

A backup of a small, idle database may end a fraction of a second later.
