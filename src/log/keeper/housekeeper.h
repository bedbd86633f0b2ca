// Housekeeper frees old log and has segments ready before they are needed.
//   H1. Log is freed only when a majority of the page stores have checkpointed beyond it (R9), and
//       this node's own page store no longer replays it.
//   H2. Log that a lagging member still needs is kept, but only while there is plenty of room. So a
//       dead member neither pins the log nor slows the writer.
//   H3. The segments, spares included, stay within the limit.
#pragma once

#include "log/keeper/feed.h"
#include "log/keeper/replica.h"

namespace spillway::log {

class Housekeeper {
 public:
  Housekeeper(const KeeperOptions& options, Replica& replica, const Feed& feed);

  void run();

  // The log before it is of no use to this node, and no majority depends on it.
  Lsn freeable() const;
  // Fills in `room`, `refuse_from` and `shortage`.
  void describe_room(Report& report) const;

 private:
  uint64_t capacity_bytes() const { return segment_limit_ * replica_.segments().payload_bytes(); }
  void tidy();
  Status free_old_log();
  Status provide_segments();
  bool skips_zeros(Lsn received_before) const;

  const Timing timing_;
  Replica& replica_;
  const Feed& feed_;
  const uint64_t segment_limit_;
  io::Instant next_save_at_;
  bool is_disk_full_ = false;
};

}  // namespace spillway::log
