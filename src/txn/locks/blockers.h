// Blockers gathers the lockers that some requests are waiting for. One task uses it, for one search.
//   B1. A request may leave out whom another has added. Those who wait for one tree have nearly all their
//       blockers in common, so a search costs as much as there are requests and holds, not their product.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "io/tasks/clock.h"

namespace spillway::txn {

struct Locker;
class TreeLock;
enum class TreeMode : uint8_t;

struct Blockers {
  // What has been added for one tree and mode. It belongs to TreeLocks.
  struct Covered {
    // For requests for that mode. Each leaves itself out, so it takes two to add all the holders.
    const Locker* first_asker = nullptr;
    bool has_all_holders = false;
    // For requests that hold that mode: the ticket before which the queue has been added.
    uint64_t queue_end = 0;
    uint64_t queue_end_for_sharers = 0;  // They leave out more (TL11).
  };

  static constexpr uint64_t no_limit = UINT64_MAX;

  // Once this has failed, the list is incomplete, and nobody need add to it.
  bool take_steps(uint64_t count) {
    is_complete = is_complete && count <= most_steps - steps;
    if (is_complete) steps += count;
    return is_complete;
  }

  uint64_t most_steps = no_limit;
  bool is_complete = true;
  std::vector<Locker*> lockers;               // One may be there several times.
  std::optional<std::vector<Locker*>> ahead;  // If set, it takes those who are merely ahead in a queue.
  const io::Instant began = io::now();
  absl::flat_hash_map<std::pair<const TreeLock*, TreeMode>, Covered> covered;
  uint64_t steps = 0;         // How many claims and lockers were looked at.
  uint64_t shared_steps = 0;  // The same for work that serves all searches, and so has no limit.
};

// Adds the lockers that a request is waiting for.
using ListBlockers = absl::FunctionRef<void(Blockers&)>;

}  // namespace spillway::txn
