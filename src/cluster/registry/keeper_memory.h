// Who the keepers are, as the database nodes remember it outside of storage (log/protocol/known_keepers.h).
//   KM1. Only a primary takes an address out, and it does so under a higher stamp. A standby adds those that
//        it has seen confirmed, so it follows a replacement without etcd.
//   KM2. What two nodes know can be merged in any order, any number of times.
//   KM3. Older versions replace keepers and leave the memory in etcd as it is. So a node that has last run
//   one
//        goes by the memory only once that has agreed with the keepers.
#pragma once

#include <cstdint>
#include <optional>
#include <set>

#include "cluster/json.h"
#include "log/protocol/membership.h"

namespace spillway::cluster {

struct KeeperMemory {
  uint64_t stamp = 0;  // Zero until some primary has spoken.
  size_t voter_count = 0;
  std::set<io::Address> members;

  // The word of a primary that holds its lease.
  void set(const log::Members& voters, const std::optional<io::Address>& learner);
  void add(const log::Members& confirmed) { members.insert(confirmed.begin(), confirmed.end()); }
  void merge(const KeeperMemory& news);
  bool agrees_with(const log::Members& voters) const;

  bool operator==(const KeeperMemory&) const = default;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(KeeperMemory, stamp, voter_count, members)

}  // namespace spillway::cluster
