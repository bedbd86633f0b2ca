# A PREPARE that got `53000` existed

## How it showed

An independent test of the drivers paused two storage nodes. The retry got `42P05`.

## Cause

A refusal took back the statements of Parse, but not those of PREPARE.

## Fix

It now gives each name the meaning that it had at the last reply. The first fix undid only PREPARE, so the retry of `DEALLOCATE p; PREPARE p` got `26000`, as an independent test found.
A refused DEALLOCATE also gives back a statement of the protocol, which `Prepared` keeps until the replies have left, unless a Close or a Parse names it.

## Tests

`Confirmation.ARefusedPrepareCanBeRetried` and `Confirmation.ARefusedDeallocateKeepsAStatementOfTheProtocol`.
