# Saved sessions took the primary beyond its memory, and broke the link of others

## How it showed

The test of gateways gave a session 700 settings of 4,000 bytes, and had it send short SETs. Beside a frozen gateway the primary grew to 1.4 GiB, where 528 MiB were promised. With a pause of the log instead, the link of all clients fell silent.
The review of the design had 700 sessions prepare the same 200 statements. The first primary peaked at 174 MiB, and its successor at 698.

## Cause

1. Each change of a setting sent all settings again.
2. Short replies needed no room in the outbox, and neither did the `Mark`s behind them, whatever their size.
3. The changes of all answers that left together were joined into one `Mark`, beyond the size of a message. The sender then stopped, and left the channel open.
4. Each resumed session got its own copy of each definition.

## Fix

Each setting is an entry of its own. A stream counts its `Mark`s among the 8 KiB that it may add to a full outbox, and begins another `Mark` after 64 KiB of changes. A sender that fails closes the channel. Resumed sessions share equal definitions.

## What is left

The gateway keeps a copy of each statement for each session, since those are signed for one session. It has no bound beyond 4 MiB for each.

## Tests

`AChangeOfOneSettingAmongManyIsSmall` and `LargeChangesOfManyRequestsDoNotBreakTheLink` in `src/pgwire/trunk/saved_session_test.cc`, and `src/pgwire/trunk/definition_pool_test.cc`.

## Cost

A signature for each setting, and a hash for each statement at a resumption.
