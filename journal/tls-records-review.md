# Do our TLS records follow RFC 8446?

**In short.** A model that had not written `io/tls_records.cc` and `io/traffic_key.h` read them, with the handover in `io/tls.cc`. It went by its knowledge of the RFC, not the text,
and used OpenSSL as the judge. It found no way to read or forge data, and [three breaches](bugs/security-tls-records-and-the-rfc.md), which are mended. No cryptographer has looked.

| Subject | Finding |
|---|---|
| Keys | The labels are right, or OpenSSL could not open our records, before or after an update |
| Nonces | The IV is combined with a counter that every record advances. A key cannot be copied. A write that fails drops its records and never seals under their numbers again. OpenSSL has sealed nothing with the key, since tickets are off, which a CHECK asserts |
| The shared cipher | No task can suspend between setting its key and using it |
| A key's limit | It changes after 2^23 records, plus the 32 of one step at most. The limit is 2^24.5 |
| Key updates | Ours is sealed with the old key. A request is answered once, before the next data. One that does not end its record is refused. **One in pieces was refused too** |
| Alerts | Any error ends the reading, whatever its level. **Writing went on, and we sent no alert. `user_canceled` counted as an error** |
| Padding | It is removed after authentication. A record of zeros is refused. The time shows the padding's length |
| Lengths | Over 2^14 + 1 bytes of inner text, or too few for a type and a tag, are refused by the header. The header is authenticated |
| Truncation | Part of a record gives nothing. The end of the stream is an error to the reader, with or without `close_notify`. The messages of clients and of nodes carry their lengths |

## The comparison

For each of 200 seeds, a generator seals a server's records: data up to the largest size, padding, tickets and key updates in pieces, and fifteen kinds of fault.
OpenSSL's client and our layer read the same records, and must give the same bytes. Older tests cover our side as a server, and what we send.

## What remains

The reader may not send, so an alert goes out only if the connection's owner writes or says goodbye. Otherwise the peer sees the connection close.
Unlike OpenSSL, we do not limit runs of empty records or of `user_canceled`. They take no memory.

Leaving all records to OpenSSL was the other option. It [costs about a quarter of the rate](tls-records.md#what-it-gains-by-itself), and nothing found calls for it.
