# A join with LIMIT dropped errors that had left something undone

## How it showed

A review of [the caught refusal](gate-caught-refusal.md) found that it needs no handler. A join reads ahead and holds an error back until its row's turn, which LIMIT prevents.
A client then saw a total from a commit that never lasted.

Going through all clauses that catch errors showed a second case. A STABLE function may call a VOLATILE one that writes. If that fails for a row
beyond the LIMIT, nothing rolls its writes back, and a row can be committed without its entry in a unique index.

## Cause

`LookaheadRows::next_input` took every `SqlError` for a fact about one row.

## Fix

A refusal is no `SqlError`. Faults, such as a failed spill, are thrown at once (`is_fault`). A function that fails after it has written leaves its error with the
transaction block, which throws it again until a rollback has come (B3 in `transaction_block.h`). That also covers the hints and estimates which drop errors.

Not reading ahead in plans that call functions was rejected, since that would slow every joined update of a table with a trigger.

## Tests

`Confirmation.NoHandlerOrLimitSwallowsARefusal` and `Functions.AJoinThatReadsAheadOfItsLimitLeavesNoHalfOfAFailedCall`.

## Cost

A query can fail for a fault, or for a write under a STABLE function, in a row that its LIMIT would have left out.
