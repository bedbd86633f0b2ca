// SpilledHistory is the log for as far back as live snapshots reach: the Tail and, before that, a
// temporary file. Any task may call it.
//   H1. Nothing is written while all snapshots are young, which they nearly always are.
//   H2. The file is a ring of at most `limit_bytes`. A snapshot that falls further behind, or that
//       the disk has no room for, fails as snapshot_too_old. Commits go on either way.
//   H3. The file leaves a quarter of the space that would be free without it, since any user can hold a
//       snapshot, and the node needs that disk for its sorts and its roster. It gives back what no snapshot
//       needs any more. If that is not enough, snapshots fail one by one, the oldest first.
//   H4. Only the background task waits for the disk. A commit waits for that task, and only while it makes
//       progress. If the disk hangs, the log moves on without it, and it is the old snapshots that fail.
//   H5. History gives way before payments do: once that task has been behind for a second, no short commit
//       waits for it until it has caught up. Bulk work may need its own snapshot, and waits.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <string>

#include "base/latch.h"
#include "base/metrics.h"
#include "btree/access/history.h"
#include "io/environment.h"
#include "io/scratch_file.h"
#include "io/tasks/sync.h"
#include "log/tail_view.h"
#include "txn/history/leaf_images.h"
#include "txn/history/snapshots.h"

namespace spillway::txn {

class SpilledHistory final : public btree::History {
 public:
  SpilledHistory(io::Environment& environment, const log::TailView& tail, Snapshots& snapshots,
                 std::string directory, uint64_t limit_bytes);

  Status read(Lsn from, std::span<char> out) override;
  bool is_on_disk(Lsn position) const override { return position < tail_.oldest(); }
  std::unique_ptr<page::Page> earlier_leaf(const btree::LeafQuery& query) override {
    return leaf_images_.find(query);
  }
  LeafImages& leaf_images() { return leaf_images_; }

  // Call it before appending. If the background task has fallen behind, it waits for that task,
  // so that a fast writer cannot overrun a reader. Large writes stop for that well before short ones do,
  // which therefore do not wait for the disk on account of a bulk UPDATE and its snapshot.
  enum class Append : uint8_t { large, small };
  void keep_up(Append append = Append::large) {
    const uint64_t allowed_bytes = tail_.capacity_bytes() / 8 * (append == Append::large ? 3 : 5);
    const Lsn limit = safe_until_.load(std::memory_order_relaxed) + allowed_bytes;
    // Every commit writes the log's end, so it is dear to read. It is at most half the tail beyond durable().
    if (tail_.durable() + tail_.capacity_bytes() / 2 > limit && tail_.end() > limit) [[unlikely]] {
      wait_until_safe(back_from(tail_.end(), allowed_bytes), append);
    }
  }

  void report(MetricsVisitor& visitor) const;

 private:
  // Each has a count of references of its own. All workers of a scan take one for every record they read.
  struct alignas(cache_line_bytes) FileHandle {
    mutable Latch latch;
    std::shared_ptr<io::ScratchFile> file;
  };

  void wait_until_safe(Lsn position, Append append);
  void save_what_is_needed();
  void restart_at(Lsn position);
  std::shared_ptr<io::ScratchFile> current_file() const;
  void replace_file(std::shared_ptr<io::ScratchFile> file);
  Status save_until(Lsn position, Lsn needed);
  Lsn oldest_needed();
  bool is_far_behind() const;
  Status make_room_until(Lsn position, Lsn& needed);

  io::Environment& environment_;
  const log::TailView& tail_;
  Snapshots& snapshots_;
  const std::string directory_;
  const uint64_t limit_bytes_;

  io::Event is_awaited_;
  std::atomic<Lsn> stuck_at_ = max_lsn;  // H4: nobody waits for safe_until_ to move from here.
  std::atomic<io::Deadline> short_waits_end_ = io::no_deadline;  // H5.
  Lsn given_up_before_ = no_lsn;                                 // H3.
  bool can_discard_ = true;                                      // Not every file system can.
  bool failing_ = false;
  std::shared_ptr<io::ScratchFile> file_;  // For the background task.
  std::array<FileHandle, stripe_count> handles_;
  // The file holds [begin_, end_). begin_ rises before bytes are lost, and readers check it last.
  std::atomic<Lsn> origin_;
  std::atomic<Lsn> begin_;
  std::atomic<Lsn> end_;
  std::atomic<Lsn> safe_until_;  // The Tail may drop all that lies before.

  LeafImages leaf_images_;
  Counter too_old_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::txn
