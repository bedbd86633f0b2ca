# On a link of 12 Mbit/s or less, an UPDATE of 2 MB deposed the primary

## How it showed

Found by the tester of the core, as what was left of [log 5](log-05-large-group-on-a-slow-link.md).

## Cause

Each keeper could always be sent 128 KiB beyond what had lately arrived. At 8 Mbit/s three times that is a queue of 0.4 s, so the lease never came back.

## Fix

FW4 in `flight_window.h`. Once the lease has been out for 0.1 s, a link on which that floor may be to blame lets its queue drain, and goes on with 16 KiB.
The floor doubles every 5 s. In one run each, the primary then stayed at 12, 8 and 5 Mbit/s. The UPDATE itself still ended in doubt, as it does at 20 Mbit/s:
its log takes longer to send than a commit waits.

At 2 Mbit/s a standby still took over, for three reasons:

- The very first 128 KiB hid the writer for too long. Now the floor is no more than has lately arrived, or than 16 KiB (FW5).
- A stretch of log counted in full when its echo came, however long it had taken. So the window grew on a link that was full. Now only a share of it counts.
- At 1 Mbit/s, three times 16 KiB are a queue of 0.4 s. The lease stayed out, new connections timed out, and the primary stood down as if it were cut off.
  After a lapse the floor is now 4 KiB, and the time is halved until the floor is back at 16 KiB.

At 1 Mbit/s the primary then stayed in 30 runs of 30, at a load of about 90. Only the pace of sending has changed, and no rule of the log or of elections.

## What remains

Found by the tester of this fix. Five clients updated rows of 3 to 20 KB, and then the primary's link was limited to 1 Mbit/s. A standby took over in 4 runs of 5.
At 2 and 4 Mbit/s the primary stayed, in one run each. By our reading, FW5 helps only after a pause: a window that is open lets all waiting commits into the
sockets before anything shows that the link has narrowed, and they are seconds of queue. No fix was tried. A window that is always small would slow every link.
This is the known issue "link that narrows under load". Its expected failure is in the file named below. It depends on timing: on a quieter machine
it failed in about one run of four.

## Tests

`Lease.IsSeldomLostOnALinkThatIsTooNarrowForTheUsualWindow`, `Lease.AndTheFirstBytesAfterAPauseDoNotHideTheWriterFromItsKeepers`, and
`test/log/test_large_group_on_a_slow_link.py`.

## Cost

A commit of over 16 KiB that follows a pause takes up to two further round trips. For 25 s after a lapse, one of over 4 KiB takes up to five.
