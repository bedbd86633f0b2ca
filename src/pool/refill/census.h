// Finding the pages that are not at their homes. Nothing lists them, since after a restart of all memory
// nodes that would be every page. They are read off the directory instead, whenever they are needed.
//   CS1. A walk over the directory rests every 100 us or so, and takes no memory that grows with it.
//   CS2. A census takes no longer for cold data. It sees only the blocks that the directory has. If all nodes
//        are full it does not walk, and if many pages have strayed it counts those in a sample.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <optional>
#include <vector>

#include "pool/misses/loader.h"

namespace spillway::pool {

// A page in use whose steady home lacks it.
struct Stray {
  memory::Holder holder;
  memory::Holder home;
  uint8_t heat;
};

std::optional<Stray> find_stray(const Loader::Parts& parts, PageId id);

// How many more pages the refill may send to a node. It leaves the last of the room to evictions, or a
// node that is full would call it back for every page that it drops.
uint64_t room_on(const memory::RemoteTier& remote, memory::Holder node);

// How many pages a walk visits, at the most.
uint64_t pages_in_directory(const Loader::Parts& parts);

// Visits every page that has an entry, in short stretches that are far apart. So at any moment the pages that
// were visited last are spread over all the stores. It fails as `visit` does, or if the task is cancelled.
Status walk_directory(const Loader::Parts& parts, absl::FunctionRef<Status(PageId first, PageId end)> visit);

struct Census {
  uint64_t pages = 0;  // That are to be moved: the strays, as far as their homes have room.
  std::array<uint64_t, Residence::max_heat + 1> strays_by_heat{};  // Of the homes that have any room.
};

// The least heat of each pass of a sweep, falling. A pass takes the time of a walk even if it finds next to
// nothing. So a heat with fewer pages than `worthwhile` has no pass of its own, and goes with the next.
std::vector<uint8_t> plan_passes(const Census& census, uint64_t worthwhile);

// Without the inventory, pages whose holder is presumed count as lost only as far as their homes hold too
// few pages to have them.
Result<Census> take_census(const Loader::Parts& parts, bool has_inventory);

}  // namespace spillway::pool
