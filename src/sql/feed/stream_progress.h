// How far a stream of changes has come, as pg_stat_replication shows it.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "sql/feed/feed_log.h"

namespace spillway::sql {

struct StreamProgress {
  struct Stage {
    FeedPosition position{};  // Zero while the consumer reports none.
    std::optional<io::Duration> lag;
  };

  bool has_caught_up = false;  // At some time since it began.
  FeedPosition sent{};
  std::array<Stage, 3> stages;        // What the consumer has written, flushed and applied.
  std::optional<int64_t> reply_time;  // A timestamptz of the consumer's clock.
};

}  // namespace spillway::sql
