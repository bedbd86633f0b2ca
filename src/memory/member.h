#pragma once

#include <cstdint>
#include <cstdlib>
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

inline int experiment_setting(const char* name, int otherwise) {
  const char* const text = std::getenv(name);
  return text != nullptr ? std::atoi(text) : otherwise;
}

// Which workers talk to the memory nodes, and about what. The environment sets it, for experiments.
struct Wiring {
  // If not zero, all links run on the last so many workers, which take no clients.
  size_t dedicated_workers = experiment_setting("SPILLWAY_DEDICATED_WORKERS", 0);
  // Each worker fetches over connections of its own.
  bool link_per_worker = experiment_setting("SPILLWAY_LINK_PER_WORKER", 0) != 0;
  // Negative adapts it to the load.
  int send_interval_us = experiment_setting("SPILLWAY_SEND_INTERVAL_US", -1);
};

enum class Health : uint8_t {
  down,  // Not connected.
  late,  // Connected, but its answers are overdue: fetches are raced against storage.
  up,
};

struct MemberStatus {
  Member member;
  Health health = Health::down;
  uint64_t held_pages = 0;  // By the node's own count.
};

}  // namespace spillway::memory
