// The planner decides how the placement should change. It is a pure function: the Balancer gathers what
// it is given, and writes what it returns.
//   N1. A move ends only when every store that joins, and a majority of the next holders, have
//       checkpointed the shard beyond the start of the joint state (L3).
//   N2. The joint state begins only when they have the shard, so the checkpoint never waits for a copy.
//   N3. In order of importance, it seeks three good copies, different zones, and even loads.
//   N4. A lost store that comes back is given the shards again that it has kept (L4), and the moves that
//       were to replace it are given up. So it copies only what it has missed.
//   N5. A shard moves only to a store that can write and that the primary reaches. The move waits while that
//       is not so, and is given up if it lasts. If no such store can replace a lost holder, one that is out
//       of the primary's reach does, since its copy is durable all the same.
#pragma once

#include <span>

#include "storage/fleet/store_status.h"
#include "storage/placement/store_report.h"

namespace spillway::storage {

struct StoreState {
  Health health = Health::away;
  StoreReport report;
  bool is_leaving = false;        // With its keeper. It is drained for as long as this holds.
  bool is_gone_for_good = false;  // It has been lost for so long that it is no longer awaited.
  bool is_reached = true;         // By the primary.
  bool has_long_been_unfit = false;

  bool can_write() const { return health == Health::up && !report.cannot_write; }
  bool is_fit() const { return can_write() && is_reached; }  // N5.
};

// `states` has one entry for each of the placement's stores.
Placement plan_moves(Placement placement, std::span<const StoreState> states);

// Whether each shard of `store` has a majority of its holders without it, which answer and have checkpointed
// the shard at `position` or later.
bool is_dispensable(const Placement& placement, std::span<const StoreState> states, size_t store,
                    Lsn position);

}  // namespace spillway::storage
