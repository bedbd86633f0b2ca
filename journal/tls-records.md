# Why does Spillway seal its own TLS records?

**In short.** OpenSSL shakes hands, and we then keep only the keys. Its session was 16 KiB of cold memory for each client, and our socket around it
let a link between nodes move only 32 KiB in a turn.

## Problem

With `up --tls` the main job kept 55 to 61% of its rate, one memory node stayed late, and only 6,800 connections fitted. In a profile with two workers and
512 clients, `libcrypto` had 11.4% of the workers' samples and `libssl` 5.2%. The dearest functions were getters such as `EVP_CIPHER_CTX_get_iv_length` and
`BIO_ctrl`: the first touches of the session's allocations.

The socket also read and wrote 32 KiB at a time. A saturated worker gets to each socket once in a turn of a millisecond or more, so that capped a link near 30 MB/s.

## Options

| Option | Outcome |
|---|---|
| The kernel's TLS | Not built. It needs a module that containers often lack, and the simulation could not run it |
| **Our own record layer, with one cipher context for each thread** | Built: `io/tls_records.h`. A connection keeps two keys, and no buffer while it waits |
| The same with two contexts for each connection | Not built. Sealing 330 bytes took 262 ns with a warm context, and 431 ns with a new key. A context of a connection would be cold, and costs memory |
| Calling OpenSSL's provider without the EVP layer | Those 431 ns became 318. That is under 1% of a payment, so it was not built |
| Our own AES-GCM | Not built. The cipher stays OpenSSL's |

Only TLS 1.3 with AES-256-GCM is ours, and the server prefers that. OpenSSL still serves a client that can do nothing but TLS 1.2 or another cipher.
The tests run our layer against OpenSSL's, with padding, new keys and damaged records.
