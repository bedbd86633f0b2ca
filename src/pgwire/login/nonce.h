// The server's nonce in SCRAM. For a client of a gateway it is signed, so that the next primary can take it up.
//   NC1. A nonce is used again only for the same stream of the same start of a gateway, and for two minutes. So a
//        gateway can repeat no login but one that has just gone through it (N12).
#pragma once

#include <string>

#include "pgwire/wire/link.h"

namespace spillway::pgwire {

// `socket` is null for a client that has come directly. All database nodes must have the same secret.
std::string nonce_for(const GatewaySocket* socket, Bytes secret);

}  // namespace spillway::pgwire
