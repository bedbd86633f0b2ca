// What a node shows to prove that it belongs to its cluster.
#pragma once

#include <optional>
#include <string>

#include "io/tls.h"

namespace spillway::io {

struct Credentials {
  std::string secret;  // Shared by all nodes. Empty is a secret like any other, and protects nothing.
  std::optional<TlsContext> tls;  // With an authority, so that both ends show certificates.
};

}  // namespace spillway::io
