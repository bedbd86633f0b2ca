# A cursor that was too old took the history of its session's younger snapshots with it

## How it showed

Found by an independent test of the core. Beside a cursor whose history had outgrown the disk, a new cursor of that session got `72000` after 160 MB of log, although the disk took 300 MB.

## Cause

A session had one slot, at its oldest view. History is given up slot by slot.

## Fix

A view that is over 256 KiB of log younger than the last slot gets a further one (D4 in `reader.h`).

## Tests

`Large.AViewThatIsTooOldDoesNotTakeTheHistoryOfAYoungerOneWithIt`.

## Cost

Under READ COMMITTED, each statement that runs beside or within a much older one borrows a slot.
