# A gateway could make up its clients' addresses

## How it showed

A reading of the code found it. The limit on wrong passwords went by the address that a gateway reports. With a new address for each, 400 wrong passwords were answered in 0.3 s.
A gateway could also run up the debt of another's address, and the audit log showed only the address that it had chosen.

## Fix

`GuessLimiter` keeps three budgets: one for each direct address, one for each reported address, and one for each gateway's host, which is that of 16 addresses. The audit log names the gateway.

Two simpler designs were rejected. A budget for each pair of gateway and address multiplies an honest guesser's rate by the number of gateways. One budget for a gateway, with no exception, lets 17 guessers lock
a user out for all of that gateway's clients. So a name that has logged in from an address is spared there. A rogue gateway gains nothing by that, since it can already act as that user.

## Tests

Three in `guess_limiter_test.cc`, and `test/security/test_lying_gateway.py`, which fails on 0.5.0.

## Cost

While over 16 addresses guess through one gateway, a first login through it with a guessed name waits, or gets `53300`. A rogue gateway can still delay a client of another gateway after that client's own wrong password.
Audit lines of a gateway's clients have one more field.
