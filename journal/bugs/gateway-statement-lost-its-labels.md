# Through a gateway, a prepared statement's label could come to mean another value

## How it showed

Found by the independent check, which compared sessions through a gateway with direct ones. A client prepared a statement with a label of an enum among its literals, and the value was then renamed.
Directly the statement keeps its value, as in PostgreSQL. It failed with `22P02` instead after a failover, or if the gateway had answered the Parse and the statement had not run yet.
Had another value taken the old label meanwhile, the statement would have used that one without a word.

## Cause

Only the plan knew what its labels had stood for. A statement that is resumed or adopted is planned anew from its definition, which had the time of its literals, but not their labels.

## Fix

The definition has the labels with their ranks, and so have the saved session and the token of a known statement. They are those of the Parse. So a resumed statement keeps them also where
PostgreSQL would have read its text again, as after a change of its table.

## Tests

`ALabelInAStatementKeepsItsValueWhenThatIsRenamed` in `src/pgwire/trunk/continuation_test.cc`, and `ALabelKeepsItsValueWhenThatIsRenamedBeforeTheFirstUse` in `src/gateway/known_statements_test.cc`.

## Cost

One byte for each saved statement that has no label.
