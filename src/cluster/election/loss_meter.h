// LossMeter says how many of its packets a node has lately had to send again. It does no I/O.
//   LM1. Each peer counts alike, however much it is sent. So the typical loss is the node's own, and one peer
//        with a bad link does not raise it.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "base/metrics.h"
#include "io/network.h"

namespace spillway::cluster {

class LossMeter {
 public:
  static constexpr io::Duration window = std::chrono::seconds(2);

  // Shares of what was sent, over the peers that were sent enough to tell.
  struct Loss {
    double typical = 0;
    double mean = 0;
    double worst = 0;
    io::Address worst_peer;
  };

  void note(io::Instant now, std::map<io::Address, io::SegmentCounts> since_last_time);
  const Loss& loss() const { return loss_; }
  // The rest of a sentence about this node. Usually empty.
  std::string trouble() const;
  void report(MetricsVisitor& visitor) const;

 private:
  std::deque<std::pair<io::Instant, std::map<io::Address, io::SegmentCounts>>> samples_;
  io::SegmentCounts total_;
  Loss loss_;
};

}  // namespace spillway::cluster
