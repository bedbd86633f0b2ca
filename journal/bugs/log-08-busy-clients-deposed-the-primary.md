# While etcd was down, busy clients deposed a healthy primary

## How it showed

With 2,500 busy clients on one worker, the primary closed all sessions after a few seconds.

## Cause

It asked the keepers whether it was cut off, in line with the clients' work, and that question timed out.

## Fix

A primary that holds its lease is not cut off, and does not ask.

## Tests

`test/log/test_overload_deposes_primary.py`, and `Leading.APrimaryWhoseQuestionsGoUnansweredStaysForAsLongAsItsLease`.

## Cost

None known.
