// What a node shows to prove that it belongs to its cluster.
#pragma once

#include <string>

namespace spillway::io {

struct Credentials {
  std::string secret;  // Shared by all nodes. Empty is a secret like any other, and protects nothing.
};

}  // namespace spillway::io
