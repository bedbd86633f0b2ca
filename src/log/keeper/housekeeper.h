// Housekeeper frees old log and has segments ready before they are needed.
//   H1. Log is freed only when a majority of the page stores have checkpointed beyond it (R9), and
//       this node's own page store no longer replays it.
//   H2. Log that a lagging or absent keeper or page store wants is kept for as long as it fits, and then
//       the oldest of it goes first. It counts as free in the room that the writer is told of, so no
//       commit is ever slowed or refused for its sake.
//   H3. The segments, spares included, stay within the limit, except after that has been lowered:
//   H4. The room shrinks only as the checkpoint catches up, so commits are not refused meanwhile.
//   H5. Log that was admitted under a higher limit is taken all the same, if no checkpoint has passed it.
//   H6. Log that is only wanted takes none of the last of the disk. It and its spares give way when the pages
//       or the archive need that room, since without those the checkpoint could never move again.
#pragma once

#include <atomic>
#include <deque>

#include "log/keeper/feed.h"
#include "log/keeper/replica.h"

namespace spillway::log {

class Housekeeper {
 public:
  Housekeeper(io::Disk& disk, const KeeperOptions& options, Replica& replica, const Feed& feed);

  void run();
  void set_limit(uint64_t bytes);
  // H6. Any thread may call it.
  void on_pages_growing() { are_pages_growing_ = true; }

  // The log before it is of no use to this node, and no majority depends on it.
  Lsn freeable() const;
  // Whether the limit allows for the log between these two, once all before it has been freed.
  bool can_hold(Lsn from, Lsn until) const;
  // Fills in `room`, `prepared`, `refuse_from` and `shortage`.
  void describe_room(Report& report) const;

 private:
  void tidy();
  void adjust_limit();
  void note_needed_files();
  void adjust_to_disk();
  bool needs_more_than_limit(Lsn needed_end) const;
  Lsn wanted_from() const;
  Lsn oldest_that_fits();
  Status free_old_log();
  Status provide_segments();
  bool skips_zeros(Lsn received_before) const;
  bool does_disk_hang() const;

  io::Disk& disk_;
  const std::string directory_;
  const Timing timing_;
  Replica& replica_;
  const Feed& feed_;
  uint64_t wanted_limit_ = 0;  // Both are in segments.
  uint64_t segment_limit_ = 0;
  uint64_t most_needed_files_ = 0;    // At one time, without log that was only wanted.
  uint64_t disk_limit_ = UINT64_MAX;  // H6. Log that is needed may exceed it.
  std::atomic<bool> are_pages_growing_ = false;
  io::Instant gives_way_until_;
  io::Instant had_room_at_ = io::now();
  // The log can start only between two groups. These are such positions, which were freeable in their time.
  std::deque<Lsn> possible_starts_;
  io::Instant next_save_at_;
  std::optional<io::Instant> step_began_at_;  // Of the work on the disk that is under way.
  bool is_disk_full_ = false;
};

}  // namespace spillway::log
