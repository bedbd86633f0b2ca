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
`test/fuzz/tls_records_fuzz.cc` seals arbitrary records with the right key. Our side changes its key after 2^23 records.

## What it gains by itself

Security code of our own needs a large gain. So we compared it with OpenSSL's records in the same program, with `SSL_MODE_RELEASE_BUFFERS` and with steps of 256 KiB too.
Three clusters took turns of 2 s on 12 cores of a busy EPYC. Each had two workers, 256 clients and scale 4096.

| Transactions a second | First turn | Second | Third | Fourth | Share of the plain rate |
|---|---|---|---|---|---|
| Plain | 93,000 | 96,000 | 87,000 | 89,000 | |
| OpenSSL's records | 61,000 | 54,000 | 59,000 | 53,000 | 57 to 67% |
| Ours | 85,000 | 81,000 | 75,000 | 72,000 | 81 to 91% |

The primary's user time for a transaction was 11 to 14 us, 25 to 27, and 17 to 19. So the larger steps alone miss the floor of 70%, and they would not let 10,000 connections in.
They were not measured against the smaller ones.

On the 32-core rig at scale 1024, with 1,280 clients and once they had logged in, one run with TLS did 238,000 a second, and one without 308,000: **77%**. pgbench then used 8.6 of its 9 cores.
With 12 workers, three runs gave 222,000 to 250,000, and `libcrypto` had 6.8% of the workers' samples. We did not look whether a memory node was still late.

9,990 clients of pgbench logged in over TLS and posted 20 payments each, with no failure. The primary's peak was 553 MiB, of the 576 that its cache of 64 allows.
