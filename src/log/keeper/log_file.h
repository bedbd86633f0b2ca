// LogFile is a keeper's copy of the log, on disk and, for its most recent part, in memory. Only the
// tasks of one worker may call it.
//   F1. synced() and received() lie between groups, and everything before synced() is on disk.
//   F2. Beyond the `base` given at recovery or at the last cut, only sectors count that were written
//       in the adopted epoch. So one write of the control file cuts the log, atomically.
//   F3. Each sector says how far the log had been synced when it was written. A bad sector before
//       such a point is damage, and is left to be patched. Only a bad sector after it ends the log.
//   F4. A sector that still holds what a cut has removed is damage too, and is never kept in a later write.
#pragma once

#include <optional>
#include <string>

#include "io/tasks/sync.h"
#include "log/keeper/cuts.h"
#include "log/keeper/recent_log.h"
#include "log/keeper/segments.h"

namespace spillway::log {

class LogFile {
 public:
  LogFile(io::Environment& environment, ClusterId cluster, Segments& segments, size_t cache_bytes);

  // Finds the end of a log that is known to reach at least to `base`.
  void recover(Lsn base, Epoch adopted, Cuts cuts);

  Lsn synced() const { return synced_; }
  Lsn received() const { return recent_.end(); }

  // Takes whole groups into memory. Their segments must exist.
  void append(Bytes groups) { recent_.append(groups); }
  // Writes all that had been received when it was called. If that fails, the node halts.
  Status sync();

  // Adds synced log to `out`, up to `until` or the first damage. Returns how far it got.
  Lsn read(Lsn from, Lsn until, std::string& out);
  // The same synced log for another worker to read, which then does all the copying and checking.
  class Loan;
  Loan lend(Lsn from, Lsn until) const;
  // From here on, read() does not look at the disk.
  Lsn cached_from() const { return recent_.start(); }
  // Whether a restart would find that stretch of synced log.
  bool is_intact_on_disk(Lsn from, Lsn until);
  // Overwrites synced log with the same bytes from a peer.
  Status patch(Lsn from, Bytes bytes);

  // Whether a cut at `end` may leave something on the disk that passes for log.
  bool may_have_written_beyond(Lsn end) const { return end < written_end_; }
  // Both take effect on disk when the control file says the same.
  void cut(Lsn end, Epoch adopted, Cuts cuts);
  void skip_to(Lsn position);

 private:
  // Whole blocks of one segment, in a buffer.
  struct Stretch {
    uint64_t first_sector;
    size_t bytes;
    Lsn until;  // The end of the part of the log that it is wanted for.
  };

  // What it takes to tell which sectors hold the log.
  struct Validity {
    ClusterId cluster;
    Lsn base{};
    Epoch adopted{};
    Cuts cuts;

    Sector sector_in(io::AlignedBuffer& buffer, const Stretch& stretch, uint64_t number) const;
    Lsn end_of(const Sector::Content& content) const;
    // Adds the stretch's log to `out`, up to the first damage. Returns how far it got.
    Lsn copy_log(io::AlignedBuffer& buffer, const Stretch& stretch, Lsn from, std::string& out) const;
  };

  Stretch stretch_for(Lsn from, Lsn until) const;
  void load(const Stretch& stretch, io::AlignedBuffer& buffer);
  Status store(const Stretch& stretch, Lsn from, LogSource source, Lsn claimed_synced);
  Lsn read_from_disk(Lsn from, Lsn until, std::string& out);
  Lsn furthest_claim(Lsn from);
  void restart_at(Lsn position);

  io::Environment& environment_;
  Segments& segments_;
  const size_t cache_bytes_;

  RecentLog recent_;
  Lsn synced_{};
  Validity valid_;
  Lsn written_end_{};  // Of all that none of its cuts covers. After a start nobody knows.

  io::AlignedBuffer idle_read_buffer_;  // A new one costs a page fault for each block.

  io::Mutex writing_;
  io::AlignedBuffer write_buffer_;
  bool buffer_holds_last_block_ = false;
};

// It needs nothing more of the LogFile. A segment that has been used again meanwhile looks damaged (S3), and so
// may one that was written again in a later epoch.
class LogFile::Loan {
 public:
  bool needs_disk() const { return !older_.empty(); }
  // Adds the log to `out`, up to anything that looks like damage.
  void read(io::AlignedBuffer& buffer, std::string& out) const;

 private:
  friend class LogFile;

  struct OnDisk {
    std::shared_ptr<io::File> file;
    uint64_t offset;
    Stretch stretch;
  };

  Lsn from_{};
  size_t bytes_ = 0;
  Validity valid_{};
  std::vector<OnDisk> older_;
  std::vector<RecentLog::Piece> newer_;
};

}  // namespace spillway::log
