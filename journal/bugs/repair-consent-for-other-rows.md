# `--discard-rows` deleted rows that no refusal had named

## How it showed

An independent test of the operator's tools found it. A refusal named one leaf. A second became unreadable, and the repeated command deleted its 142 rows too.

## Cause

Consent was a bare flag, which counted for any loss in the table. That held for `--accept-loss` and `repair-table` too, and for a page of an index whose table was damaged as well.

## Fix

A refusal stores a fingerprint of what it names, in a note of the list of trees (`txn/repair/refusals.h`). A flag counts only if the losses still have that fingerprint. Otherwise the command refuses anew.
Before any refusal, a flag counts for the keys of the page that is named, or for the table that `repair-table` names.

| Option | Why not |
|---|---|
| A token that the operator copies from the refusal | The documented commands would stop working |
| The primary's memory | A failover is the likeliest way to lose the second leaf, and would lose the refusal too |
| No flag counts without a refusal | Scripts that give it at once would fail, even for a single page |

## Tests

`Repairs.ConsentCoversOnlyWhatTheLastRefusalNamedAlsoAfterAFailover` and `Repairs.WithoutARefusalConsentCoversOnlyThePageThatIsNamed`.

## Cost

A refusal writes to the log, so it needs room there. At most 169 tables can wait for consent.
