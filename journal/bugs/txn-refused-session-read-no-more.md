# A session that had met an undurable row could read nothing any more

## How it showed

Found by the tester of the core. While the disks of most keepers hung, an UPDATE met a row whose last commit was not durable, and failed with
`53000`, as it should. Every later statement of that session failed too, also a read of an untouched table (B2). A pool was soon all such sessions.

## Cause

A Gate's dependency never fell, although the replies had been dropped and the transaction rolled back.

## Fix

`Session::disown_unconfirmed` already took back the transaction, its cursors and its settings, and the connection closed its new prepared
statements. Now it also forgets `currval` and `lastval`, which could tell whether a number was drawn, and then lets the Gate forget what
it has seen. The Gate never forgets a commit of its own, nor one that holds back everybody. A user of the library has the same call.

## Tests

`EarlyRelease.WhoeverDisownsWhatItSawReadsOnAndSeesOnlyWhatSurvives`, which ends with a crash, `EarlyRelease.NeitherOnesOwnCommitNorAPublishedOneCanBeDisowned`,
and `test_a_session_that_met_an_undurable_row_reads_again_and_keeps_no_trace_of_it`.

## Cost

After such an error, `currval` and `lastval` are undefined until the session draws again.
