# `release-page` kept a damaged short column, and said that no row was lost

## How it showed

The independent check read [the rule for leaves that have failed a proof](../redo-proves-its-result.md), and wrote the redo of a primary whose memory had damaged a flag between two columns that an update then changed.

## Cause

One patch covers both columns and the flag, so its proof holds, for the damaged value. A store noticed that a patch repeats a damaged byte only if three bytes on one side were repeated with it.

## Fix

The byte also counts if it has kept its distance from either end of the patch.

## What is left

Redo cannot show whether a byte that has changed was computed from the damaged one, as in `balance = balance + 1`. To doubt every such leaf would ask for the operator's consent also where an update has overwritten all damage.
A short value between two that change their length keeps neither distance. Both [have been mended since](repair-kept-a-computed-value.md), by doubting every quarantined leaf.

## Tests

The rule and its test went with that change.

## Cost

A new byte equals the damaged one by chance in up to 2 cases of 256, and the repair then asks for consent.
