// Which key exchange a TLS server agrees to. OpenSSL takes whichever the client has begun, and one over P-384
// costs the server several times as much as all the rest of a login (journal/logins-and-overload.md).
//   TG1. A client that offers X25519 or P-256 gets one of them, if need be after one more round trip.
//   TG2. Nothing is allowed that OpenSSL's configuration forbids, so that is where an operator says otherwise.
//   TG3. A client that offers neither, or whose first choice is post-quantum, is treated as OpenSSL would.
#pragma once

#include <openssl/types.h>

namespace spillway::io {

void prefer_cheap_key_exchange(SSL_CTX* context);

}  // namespace spillway::io
