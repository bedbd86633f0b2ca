# Strangers took the primary's memory before they had logged in

## How it showed

3,000 startup messages of 3,300 parameters each stopped the ledger's writes and locked out the administrator. Unfinished
TLS handshakes took 800 MiB that nothing counted.

## Cause

10 KB of parameters decoded into 280 KB, and the strangers' share was looked at only when a socket was accepted. OpenSSL
takes as much memory as a ClientHello announces, up to 128 KiB.

## Fix

A startup message may have 128 parameters, and the share is looked at again after a large one. We follow the records
of a TLS handshake ahead of the library, and refuse a ClientHello of more than 16 KiB. The third way, a huge salt, went
with security 5.

Under TLS 1.2 a stranger could still send a second hello, encrypted. OpenSSL holds all of one before it refuses to
renegotiate, and answers each with an alert that nobody sent: one connection added about 100 MiB in 8 s. Such a connection is now
ended.

The administrator's room was what others left below the ceiling, so it shrank when they were over their shares. It is now
8 MiB whatever other users hold.

## Tests

`test/security/test_strangers_take_memory.py`, and `MemoryAccount.TheAdministratorKeepsItsRoomAndNoMoreWhenOthersAreOverdrawn`.

## Cost

A client with more parameters, or a longer ClientHello, is refused. A peer that asks to renegotiate loses its connection,
where it was only ignored. OpenSSL's memory is still an estimate.
