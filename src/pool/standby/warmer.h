// Warmer gives a standby's pool what redo does not: the versions, the
// pages and the heat that the primary has. Only tasks of the worker that made it may call it.
//   WM1. A page comes from storage at the exact version that the directory had. The records that have been
//        applied since are then applied to it too, under its latch, so it is installed as the latest (R2).
//   WM2. It asks no memory node for a page. That could overtake the forwarder, and the pages that it wants
//        most have no digest by which to prove a copy (S2).
//   WM3. Leaves are read one at a time, and only if they have been hot in two sweeps over the database.
//   WM4. It takes over the digest of each page that has left the primary's cache, if it has the same version
//        of that page. Without it, a successor could not use the copy on its own memory nodes (S2).
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <optional>

#include "io/tasks/signal.h"
#include "pool/standby/heat_map.h"
#include "pool/standby/internals.h"

namespace spillway::pool {

class Warmer {
 public:
  explicit Warmer(const Internals& pool);

  // Which part the next heat map should be. Nothing while it needs none.
  std::optional<uint64_t> wanted_map() const;
  void take(HeatMap map);

  bool knows_directory() const { return knows_directory_; }
  // Whether it has been through all of the primary's heat once.
  bool has_swept() const { return has_swept_; }

 private:
  void learn_and_sweep();
  Status adopt(const HeatMap& map);
  Status learn_blocks_in(const HeatMap& map);
  PageId page_at(const HeatMap& map, size_t index) const;
  bool adopt_heat(PageId id, PageHeat heat);
  void adopt_digests(const HeatMap& map);
  void keep_in_full_nodes(const HeatMap& map);
  Status load_all(const std::vector<PageId>& ids);
  void load_leaves();
  Status load(PageId id);

  const Internals pool_;
  const Loader::Parts& parts_;
  bool knows_directory_ = false;
  bool has_swept_ = false;
  std::optional<uint64_t> wanted_;
  std::optional<HeatMap> map_;
  // The leaves that are hot there and absent here, by the last sweep and by this one (WM3).
  absl::flat_hash_set<PageId> missed_before_;
  absl::flat_hash_set<PageId> missed_now_;
  std::deque<PageId> leaves_;
  io::Signal changed_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::pool
