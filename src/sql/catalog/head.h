// The head is one signed statement about all rows that grant rights: a counter, and a digest of the rows.
// head.cc has the format.
//   HD1. Counters rise along a log, whatever the clocks say. Of two heads, the higher counter is the newer.
//   HD2. The digest has one part for each of 256 buckets of keys. So a forged row costs the rows of its
//        bucket, and not all.
//   HD3. A head names a point of the log. It says nothing about a log that has abandoned that point, as by a
//        restore.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/status.h"
#include "io/keyring.h"
#include "log/protocol/lineage.h"

namespace spillway::sql {

enum class BucketId : uint8_t {};

struct HeadCounter {
  uint64_t generation = 0;  // A primary adds its epoch to it when it first signs a head.
  uint64_t sequence = 0;

  auto operator<=>(const HeadCounter&) const = default;
};

struct Head {
  static constexpr size_t max_bytes = 9000;

  HeadCounter counter;
  log::TimelinePoint point;
  std::map<BucketId, io::Digest> digests;  // Empty buckets have none.
  std::string signer;                      // A public key. Empty in a cluster without a secret.

  static std::string signer_for(const std::optional<io::Keyring>& keyring);

  std::string sign(const std::optional<io::Keyring>& keyring) const;
  // None unless `signer` has signed it, whoever that is. It fails only if the format is a later one.
  static Result<std::optional<Head>> parse(Bytes text);

  bool is_in(const log::Lineage& lineage) const;  // HD3.
};

}  // namespace spillway::sql
