// What a node shows to prove that it belongs to its cluster.
#pragma once

#include <optional>

#include "io/keyring.h"
#include "io/tls.h"

namespace spillway::io {

struct Credentials {
  std::optional<Keyring> keyring;  // None in a cluster without a secret, where nothing is protected.
  std::optional<TlsContext> tls;   // With an authority, so that both ends show certificates.
  bool encrypts_on_loopback = false;
};

}  // namespace spillway::io
