# asyncpg reported a wrong password as a lack of TLS

## How it showed

An independent test of [the demand for TLS](security-clients-declined-tls.md) found it, with asyncpg's default settings.

## Cause

After any error of class 28, asyncpg tries again without TLS, and reports only the second error.

## Fix

The server remembers for ten seconds whom it has told of a wrong password. The next attempt without TLS from that address and name gets `28P01`, with both reasons.
It remembers only after the guesser's delay, or a second connection could learn the outcome sooner. Asking for the password without TLS would be simpler, but would give whoever strips TLS an exchange to guess from.

## Tests

`test_tls_is_demanded_unless_the_operator_waives_it` in `test/security/test_tls_by_default.py`.

## Cost

The second attempt is logged and counted as a wrong password too.
