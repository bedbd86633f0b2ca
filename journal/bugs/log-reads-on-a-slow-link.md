# Reads waited while a large commit crossed a slow link

## How it showed

Left over from the fix for [log 5](log-05-large-group-on-a-slow-link.md), by its fixer. With the primary held to 100 Mbit/s, a DELETE of 15 MiB kept a read of another table waiting for 3.3 s.

## Cause

The writer filled its sockets and the network's queues with log. The rounds of the lease stood behind that, so the lease ran out.

## Fix

`FlightWindow` bounds the log on its way to each keeper by what has arrived in the last 0.18 s, plus 128 KiB (L6). An Echo after every 64 KiB tells
what has arrived. For a keeper that is farther away than that, it goes by the best round trip. That covers many small groups too.
The longest read in the same run now took 0.16 s, and 0.33 s at 30 Mbit/s, where the lease still lapsed
for moments.

A second connection for the lease was tried first. It passes the sockets' queues but not the network's: at 30 Mbit/s the primary stood down.

## Tests

`Lease.IsKeptWhileALargeGroupIsSentOnASlowLink` and `Lease.AndWhileGroupsOfAnySizeFillANarrowOne`. `Lease.AndALinkThatIsOnlyLongIsFilledAllTheSame`
shows that a distant keeper is not starved.

## Cost

The log has a new message, Echo. After a pause, a commit of over 128 KiB takes a further round trip for each doubling of its size. If the round
trip rises beyond 0.18 s in the life of a connection, the window may grow more slowly: in a simulation at 0.25 s, 24 MiB then took 5.6 s instead of 4.3.
