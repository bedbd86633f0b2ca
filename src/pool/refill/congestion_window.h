// CongestionWindow says how many batches may be on their way from memory nodes. Clients wait for those nodes,
// and nobody waits for the batches (TF7), so they take only what the nodes have to spare. Like TCP Vegas it
// goes by delay: a batch queues for the same cores and links as a fetch does. It does no I/O, and
// journal/warm-standby.md has the measurements.
//   CW1. It grows while batches take hardly longer than one does alone, and shrinks otherwise. So it assumes
//        nothing about the machines, or about the distance between the zones.
//   CW2. One batch may always go.
#pragma once

#include <cstddef>
#include <vector>

#include "io/tasks/clock.h"

namespace spillway::pool {

class CongestionWindow {
 public:
  size_t batches() const { return batches_; }
  void on_delivery(io::Duration time);

 private:
  size_t batches_ = 1;
  io::Duration time_alone_{};
  std::vector<io::Duration> round_;
};

}  // namespace spillway::pool
