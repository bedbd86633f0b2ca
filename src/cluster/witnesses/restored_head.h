// What a restore leaves in each keeper's witness, until the first primary replaces it with a head of its own.
// It is stored as `spillway restored head`, and then the two fields, each after its size (4).
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"

namespace spillway::cluster {

struct RestoredHead {
  std::string head;  // From the backup's label, if that has one. It names a point of the former log.
  // The database nodes' public key under the secret that the restore was given, if any. The archive has heads
  // by that key if the secret was changed after the backup.
  std::string later_signer;

  std::string encode() const;
  static std::optional<RestoredHead> decode(Bytes held);
  bool operator==(const RestoredHead&) const = default;
};

}  // namespace spillway::cluster
