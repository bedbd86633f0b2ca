// RecentLog keeps the end of a keeper's log in memory: what has not been written yet, and what the
// page store and the peers are likely to read next.
#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/units.h"

namespace spillway::log {

class RecentLog {
 public:
  Lsn start() const { return start_; }
  Lsn end() const { return end_; }

  void restart_at(Lsn position);
  void append(Bytes bytes);
  void drop_before(Lsn position);
  // The bytes must lie between start() and end().
  void copy(Lsn from, std::span<char> out) const;

 private:
  static constexpr size_t chunk_bytes = 64 * KiB;
  using Chunk = std::unique_ptr<char[]>;

  std::span<char> rest_of_chunk(Lsn position) const;

  Lsn start_{};
  Lsn end_{};
  std::deque<Chunk> chunks_;  // The first holds start().
  std::vector<Chunk> unused_;
};

}  // namespace spillway::log
