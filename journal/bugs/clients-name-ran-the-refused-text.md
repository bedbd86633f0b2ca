# After a refusal, a statement's name ran the refused text

## How it showed

Found by the tester of the fix for [connections that stayed broken](clients-broken-after-a-refusal.md), which caused it. A client deallocated a statement and prepared
another text under its name, in one round trip. It was told that the first step had failed and the second was skipped. The name then ran the new text.

## Cause

That fix keeps a statement whose reply was dropped, and did so even if the client had not heard of the end of the one before. The unnamed statement had always been kept so.

## Fix

`Prepared` notes the names that were closed since the last replies. If those are dropped, no statement of such a name stays, nor does one from a later attempt
that is refused too. The name gets `26000`. The old statement is not put back: a Close must free its memory at once, and drivers take a Close for done.

## Tests

`Confirmation.ANameDoesNotRunAReplacementWhoseReplyWasDropped`.

## Cost

A connection remembers such names, and starts afresh when it has more than 10,000.
