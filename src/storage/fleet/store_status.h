#pragma once

#include "io/tasks/clock.h"
#include "log/replacement_progress.h"
#include "storage/placement/placement.h"

namespace spillway::storage {

enum class Health : uint8_t {
  up,
  away,  // Nothing is moved to it, and it is waited for.
  lost,  // Its copies are made again elsewhere.
};

// A page store, as the primary sees it.
struct StoreStatus {
  StoreIdentity identity;
  Health health = Health::up;
  bool is_draining = false;
  size_t shards = 0;  // Of 256.
  size_t incoming_shards = 0;
  size_t outgoing_shards = 0;
  uint64_t lag_bytes = 0;  // Behind the foremost store. Zero unless it is up.
  Lsn applied{};           // Likewise.
  io::Instant heard_at;
  size_t unsound_shards = 0;         // Of those that it holds, by its last report.
  bool is_reached = true;            // By the primary itself. Its health is what the keepers hear.
  bool takes_shards = true;          // The last plan found it fit (N5), and so has offered it its share.
  NodeId id{};                       // Unless it keeps the log.
  bool is_drained_by_order = false;  // A keeper that is being replaced is draining without that.
};

// A store without a log that an order has removed, or is removing.
struct RemovedStore {
  io::Address address;
  // The directories that have run there. no_node stands for those from before there were ids.
  std::vector<NodeId> ids;
  // A machine whose directory has been deleted may boot again with its old settings. It is no newcomer.
  std::vector<std::string> names;
  bool is_under_way = false;  // Until it has ended, nobody joins at this address.

  bool operator==(const RemovedStore&) const = default;
};

// A replacement of a keeper, with the newcomer's pages.
struct ReplacementStatus : log::ReplacementProgress {
  size_t sound_shards = 0;
};

}  // namespace spillway::storage
