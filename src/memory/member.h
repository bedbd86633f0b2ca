#pragma once

#include <cstdint>
#include <string>

#include "io/network.h"

namespace spillway::memory {

// A memory node, as the cluster's membership describes it. List a node for as long as it is meant
// to exist: the primary finds out by itself, and much sooner, whether it answers.
struct Member {
  std::string name;  // Decides which pages it is home to, so it should outlast restarts.
  io::Address address;
  uint64_t capacity_bytes = 0;
  bool draining = false;  // Still read from, while its pages move to the other nodes.

  bool operator==(const Member&) const = default;
};

enum class Health : uint8_t {
  down,  // Not connected.
  late,  // Connected, but its answers are overdue: fetches are raced against storage.
  up,
};

struct MemberStatus {
  Member member;
  Health health = Health::down;
  uint64_t held_pages = 0;   // By the node's own count.
  bool is_left_out = false;  // It is connected, but too slow, or it flaps.
  bool is_silent = false;    // It is down, or has answered nothing for some tenths of a second.
};

}  // namespace spillway::memory
