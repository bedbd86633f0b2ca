# A client beyond loopback could decline TLS

## How it showed

A review of the defaults found that `sslmode=disable` worked across the network unless the operator had given a certificate. So whoever could alter the answer to a
client's request for TLS could make libpq's default fall back to plain text.

## Cause

`Authenticator` demanded TLS only if a certificate's file was named.

## Fix

It demands TLS of every peer beyond loopback, before the password. `--allow-clients-without-tls` waives that.

## Test

`test/security/test_tls_by_default.py`, which had asserted the old default.

## Cost

Clients that declined must use TLS, [which is slower](../tls-records.md#what-it-gains-by-itself). Nothing changes on loopback. A request to cancel is still taken without TLS, since libpq 15 sends it so.

**What an independent test of the fix found:** A server on `[::]` took a client from 127.0.0.1 for a distant one. A server on loopback, which offers no TLS, demanded it of a client with another local address. Both are mended.
