#pragma once

#include <cstdint>
#include <string>

namespace spillway::sql {

// What an operator is told about a replication slot.
struct SlotOutlook {
  std::string name;
  bool is_lost = false;
  bool is_active = false;
  uint64_t backlog_bytes = 0;
  int64_t seconds_left = -1;  // As in ReplicationSlots, where that has a number.
};

}  // namespace spillway::sql
