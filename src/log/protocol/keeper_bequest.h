// What a keeper tells the program that takes its place in the same process, after its last sync. An old copy of a
// disk passes its own checksums, so only this memory of the process lets the keeper keep its vote (K2). It is
// never stored. The next release must be able to read it, so its fields stay as they are.
#pragma once

#include <tuple>

#include "log/protocol/messages.h"

namespace spillway::log {

struct KeeperBequest {
  // All of these only rise, so no older copy of the directory has the same ones, unless it is as good.
  struct Holdings {
    NodeId id{};
    Epoch promised{};
    Epoch adopted{};
    Epoch membership_epoch{};
    uint64_t membership_version = 0;
    TimelineId timeline{};
    Lsn start{};
    Lsn end{};

    static auto fields(auto& h) {
      return std::tie(h.id, h.promised, h.adopted, h.membership_epoch, h.membership_version, h.timeline,
                      h.start, h.end);
    }
    bool operator==(const Holdings&) const = default;
  };

  Holdings holdings;
  io::Duration lease_remaining{};

  static auto fields(auto& b) { return std::tie(b.holdings, b.lease_remaining); }
};

}  // namespace spillway::log
