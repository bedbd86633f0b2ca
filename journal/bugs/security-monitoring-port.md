# One address could silence the monitoring port, and its token travelled in plain text

## How it showed

A reading of the code found both. After 3,000 requests from one address, `/health` did not answer another address within 5 s.

## Cause

The port kept to its rate by not accepting, so callers waited in the kernel's queue, in order of arrival. It spoke no TLS.

## Fix

It accepts at once. `FairQueue` gives the turns to the waiting addresses in rotation, and makes room at the cost of the address with the most connections.
A node with a token speaks TLS to a caller whose first byte begins a handshake. The turn comes before the handshake, so handshakes keep to the rate too.
Plain HTTP stays, since load balancers and existing scrapers use it.

## Tests

`HttpServer.AnAddressThatFloodsItKeepsNoOtherWaiting`, `test_another_address_is_answered_beside_a_flood` and `test_the_monitoring_port_asks_for_its_token`. The last two fail on 0.5.0.

## Cost, and what is left

An address with over 128 connections at once has its oldest closed, where they all used to wait. The certificate is generated, so it hides the token from those who listen, but not from those who can redirect a connection.
A flood from more addresses than there are places still pushes callers out: `test_many_addresses_do_not_push_a_slow_caller_out_of_the_monitoring_port` is expected to fail.
