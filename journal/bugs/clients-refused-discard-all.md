# An outage refused PgBouncer's DISCARD ALL, and the next client's rows vanished

## How it showed

An independent test of the drivers paused two storage nodes while a client left. The next client's INSERT was acknowledged, and went into the former one's temporary table or schema.

## Cause

The reset got `53000` and was undone. PgBouncer ignores that error. [An earlier fix](waits-begin-failed-at-the-turnstile.md) had closed only the turnstile's way to it.

## Fix

A DISCARD ALL that is refused, cancelled or timed out ends its connection (O5 in `pgwire/queries/responder.h`).

## Tests

`Confirmation.ARefusedDiscardAllEndsTheConnection`.

## Cost

A pool opens new connections after an outage.
