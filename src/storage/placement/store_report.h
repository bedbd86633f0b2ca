#pragma once

#include "log/protocol/lineage.h"
#include "storage/placement/placement.h"

namespace spillway::storage {

// How far a page store has come. The keepers free the log by it, and the primary moves shards by it.
struct StoreReport {
  static constexpr size_t max_name_bytes = 2048;  // No longer name can be registered.

  StoreIdentity store;
  Lsn applied{};
  // Without waiting for its flusher. Each byte of redo for other stores' shards takes it a byte further.
  Lsn can_apply_until{};
  // After a power cut it would go on from here, and have all earlier changes to the `sound` shards.
  Lsn replay_from{};
  ShardSet sound;
  ShardSet kept;  // The shards of which it has pages, however old. It can be given these cheaply (L4).
  log::TimelinePoint point;  // A keeper counts the report only if its log includes this.
  NodeId id{};
  std::string name;           // Of its node.
  bool cannot_write = false;  // Its disk fails or hangs.

  Lsn checkpoint_of(Shard shard) const { return sound.contains(shard) ? replay_from : Lsn{}; }
  static auto fields(auto& r) {
    return std::tie(r.store, r.applied, r.can_apply_until, r.replay_from, r.sound, r.kept, r.point, r.id,
                    r.name, r.cannot_write);
  }
};

}  // namespace spillway::storage
