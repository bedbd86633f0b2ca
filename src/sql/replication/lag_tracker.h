// LagTracker measures the time from sending a position until a consumer reports it.
#pragma once

#include <deque>
#include <optional>

#include "sql/feed/feed_log.h"

namespace spillway::sql {

class LagTracker {
 public:
  static constexpr size_t most_samples = 1024;

  // Once it is full, the last sample stands for the later ones too, so their lag seems longer than it is.
  void note_sent(FeedPosition position, io::Instant now) {
    if (samples_.size() < most_samples) samples_.push_back({.sent_at = now});
    samples_.back().position = position;
  }

  // The age of the newest position that the report covers, or else of the oldest that it lacks. Nothing if the
  // consumer had reported everything before.
  std::optional<io::Duration> take_report(FeedPosition position, io::Instant now) {
    if (samples_.empty()) return std::nullopt;
    io::Instant sent_at = samples_.front().sent_at;
    for (; !samples_.empty() && samples_.front().position <= position; samples_.pop_front())
      sent_at = samples_.front().sent_at;
    return now - sent_at;
  }

 private:
  struct Sample {
    FeedPosition position{};
    io::Instant sent_at;
  };

  std::deque<Sample> samples_;
};

}  // namespace spillway::sql
