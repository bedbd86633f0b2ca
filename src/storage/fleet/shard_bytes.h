// ShardBytes counts how much of the recent log belongs to each shard. It does no I/O.
//   SB1. It never counts too much. Log that it was not shown, or has forgotten, belongs to no shard.
//   SB2. It remembers a fixed number of positions, spread over as much log as a keeper holds (R7).
#pragma once

#include <array>
#include <deque>

#include "base/bytes.h"
#include "storage/placement/shards.h"

namespace spillway::storage {

class ShardBytes {
 public:
  // The groups begin at `start`. Those that it has counted before are skipped.
  void count(Lsn start, Bytes groups, const Layout& layout, uint64_t log_limit_bytes);
  // The bytes of those shards' records, from that position on.
  uint64_t since(Lsn position, const ShardSet& shards) const;

 private:
  using Totals = std::array<uint64_t, shard_count>;
  struct Mark {
    Lsn position;
    Totals before;
  };

  Lsn end_{};
  Totals totals_{};
  std::deque<Mark> marks_;
};

}  // namespace spillway::storage
