# On a link of 12 Mbit/s or less, an UPDATE of 2 MB deposed the primary

## How it showed

Found by the tester of the core, as what was left of [log 5](log-05-large-group-on-a-slow-link.md).

## Cause

Each keeper could always be sent 128 KiB beyond what had lately arrived. At 8 Mbit/s three times that is a queue of 0.4 s, so the lease never came back.

## Fix

FW4 in `flight_window.h`. Once the lease has been out for 0.1 s, a link on which that floor may be to blame lets its queue drain, and goes on with 16 KiB.
The floor doubles every 5 s. In one run each, the primary then stayed at 12, 8 and 5 Mbit/s. The UPDATE itself still ended in doubt, as it does at 20 Mbit/s:
its log takes longer to send than a commit waits.

Still open: at 2 Mbit/s the very first 128 KiB take so long that a standby takes over.

## Tests

`Lease.IsSeldomLostOnALinkThatIsTooNarrowForTheUsualWindow`, and `test/log/test_large_group_on_a_slow_link.py`, which has the open case as an expected failure.

## Cost

For 15 s after such a lapse, a large commit that follows a pause takes up to three further round trips.
