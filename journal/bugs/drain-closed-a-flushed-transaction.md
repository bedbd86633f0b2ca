# A gateway that stopped closed a pipeline's open transaction without its 5 s

## How it showed

The independent test of gateways sent BEGIN, a write and a Flush, and stopped the gateway. At the end of `drain-timeout` the client got `57P01` at once, as if it were between transactions (E7). Nothing was stored.

## Cause

The gateway went by the status in the last ReadyForQuery, and such a client had had none since its BEGIN.

## Fix

A client is between transactions only if no reply but a notification has come since that ReadyForQuery.

## Tests

`DrainingWaitsForARequestThatWasFlushedMidway` in `src/gateway/gateway_test.cc`.
