# A keeper that had lost power kept the last commits of another history

## How it showed

In a simulated story, the keepers lost power a moment after a commit. A copy was put back on two of them, and the third returned later. It
was admitted with `owes 999` in its log where the others had `owes 111`, and fed that to its page store. If its log was the longer one, it won the
next election instead, and no primary could start.

## Cause

Histories were compared only as far as a keeper knew its log to be durable, and it saves that once a second. The rest was judged by epochs
alone, and both histories use the same ones.

## Fix

A keeper and an election compare the timelines as far as the epochs agree, which is all the log that would be kept.

## Tests

The two tests that begin with `Nor` in `src/log/keeper/histories_test.cc`.

## Cost

None known.
