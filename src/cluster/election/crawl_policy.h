// CrawlPolicy decides when a primary that crawls hands over. It does no I/O. A wrong decision costs a
// switchover, and never an answer.
//   CP1. It takes a standby that did far better in the same trial, twice in a row. So one pause moves
//        nothing, and neither does a quota or an overloaded host that both nodes share.
//   CP2. A node that has begun to crawl soon after taking the lead, three times in a row, does not offer
//        itself for a while, which grows each time. So slowness that follows the lead around, as swapping
//        would, does not make the lead bounce.
#pragma once

#include <algorithm>
#include <optional>

#include "cluster/election/processor_watch.h"
#include "io/tasks/clock.h"

namespace spillway::cluster {

class CrawlPolicy {
 public:
  static constexpr io::Duration first_rest = std::chrono::seconds(10);
  static constexpr io::Duration longest_rest = std::chrono::hours(1);

  // Both are shares of the processor.
  static bool outdoes(double standby, double own) {
    return standby >= std::max(ProcessorWatch::crawling_share, least_gain * own);
  }

  // `own` is nothing if the primary does not crawl.
  bool should_hand_over(std::optional<double> own, double best_standby) {
    times_outdone_ = own && outdoes(best_standby, *own) ? times_outdone_ + 1 : 0;
    return times_outdone_ >= 2;
  }

  // Whether it leads, and does not crawl.
  void note_leading_well(bool leads_well, io::Instant now) {
    if (!leads_well) leads_well_since_.reset();
    if (leads_well && !leads_well_since_) leads_well_since_ = now;
    if (leads_well_since_ && now - *leads_well_since_ >= time_to_prove_itself) handovers_ = 0;
  }

  void note_handover(io::Instant now) {
    rest_ = ++handovers_ <= handovers_without_rest ? io::Duration{}
                                                   : std::clamp(4 * rest_, first_rest, longest_rest);
    rests_until_ = now + rest_;
    times_outdone_ = 0;
  }

  bool is_resting(io::Instant now) const { return rests_until_ && now < *rests_until_; }

 private:
  static constexpr double least_gain = 3;
  static constexpr int handovers_without_rest = 2;
  static constexpr io::Duration time_to_prove_itself = std::chrono::minutes(1);

  int handovers_ = 0;
  std::optional<io::Instant> leads_well_since_;
  int times_outdone_ = 0;
  io::Duration rest_{};
  std::optional<io::Instant> rests_until_;
};

}  // namespace spillway::cluster
