// What a node shows to prove that it belongs to its cluster.
#pragma once

#include <memory>
#include <optional>

#include "io/keyring.h"
#include "io/tls.h"

namespace spillway::io {

class MasterKeySource;

struct Credentials {
  std::optional<Keyring> keyring;  // None in a cluster without a secret, where nothing is protected.
  std::optional<TlsContext> tls;   // With an authority, so that both ends show certificates.
  // Gains that traffic between nodes is encrypted on loopback too, as it always is beyond. It is off because
  // that traffic never leaves the machine, and encrypting it took about 5% of the nodes' CPU. Turn it on if
  // others can capture loopback, or to measure as on separate machines (journal/roles-and-encryption.md).
  bool encrypts_on_loopback = false;
  std::shared_ptr<MasterKeySource> master_key;  // May be null if it has none.
  // That takes no master key, since each file has a random key that is never stored.
  bool encrypts_temporary_files = false;
};

}  // namespace spillway::io
