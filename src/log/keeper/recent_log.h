// RecentLog keeps the end of a keeper's log in memory: what has not been written yet, and what the
// page store and the peers are likely to read next.
#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/latch.h"
#include "base/units.h"

namespace spillway::log {

class RecentLog {
 public:
  // Some of its bytes. They stay as they are while this lives, and any thread may read them.
  struct Piece {
    std::shared_ptr<const char[]> chunk;
    Bytes bytes;
  };

  Lsn start() const { return start_; }
  Lsn end() const { return end_; }

  void restart_at(Lsn position);
  void append(Bytes bytes);
  void drop_before(Lsn position);
  // The bytes must lie between start() and end().
  void copy(Lsn from, std::span<char> out) const;
  std::vector<Piece> share(Lsn from, Lsn until) const;

 private:
  static constexpr size_t chunk_bytes = 64 * KiB;
  using Chunk = std::shared_ptr<char[]>;

  struct Unused {
    Latch latch;
    std::vector<std::unique_ptr<char[]>> chunks;
  };

  Chunk take_chunk();
  const Chunk& chunk_of(Lsn position) const {
    return chunks_[raw(position) / chunk_bytes - raw(start_) / chunk_bytes];
  }
  std::span<char> rest_of_chunk(Lsn position) const;

  Lsn start_{};
  Lsn end_{};
  std::deque<Chunk> chunks_;  // The first holds start().
  const std::shared_ptr<Unused> unused_ = std::make_shared<Unused>();
};

}  // namespace spillway::log
