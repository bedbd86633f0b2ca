// DurableTimes remembers when a keeper saw each stretch of its log become durable, until that is archived. So
// log that reaches the archive hours late still bears its own time. The tasks of one worker may call it.
//   DT1. No log is stamped with a time before the node knew it to be durable, but for DT4.
//   DT2. Times that have to wait are kept in a file too, so that they outlast a restart of the node.
//   DT3. A node says which log may be far older than its stamp, since the node was away or had lost its disk.
//   DT4. Log that the node held when it lost its writer bears that time, since it may have been acknowledged
//   by then.
//        That time outlasts a stop. If the node died, it says that it has no time for that log.
#pragma once

#include <deque>

#include "io/disk.h"
#include "storage/backup/format/archive_format.h"

namespace spillway::storage {

class DurableTimes {
 public:
  DurableTimes(io::Disk& disk, std::string path, ClusterId cluster)
      : disk_(disk), path_(std::move(path)), cluster_(cluster) {}

  // Call it first. If the file cannot be read, the log that it tells of is stamped late.
  void load();
  // The log is durable up to here.
  void note(Lsn end, io::WallTime seen_at, Punctuality punctuality);
  Lsn end() const { return marks_.empty() ? no_lsn : marks_.back().end; }
  void forget_until(Lsn archived);

  // Adds groups that have been noted to `chunks`, as one chunk for each time.
  void stamp(Lsn start, Bytes groups, std::string& chunks);

  // Whether any log has waited for longer than it does while the archive works.
  bool has_backlog() const;
  // Only one task at a time may call these.
  Status save();
  void remove_file();

  // DT4, for log that is not known to be durable when the node stops. The second is for the next start, and
  // says nothing unless the log still ends there.
  Status save_silence(Lsn end, io::WallTime since);
  std::optional<io::WallTime> take_saved_silence(Lsn end);

 private:
  struct Mark {
    Lsn end;
    io::WallTime seen_at;
    io::Instant noted_at;
    Punctuality punctuality;
  };

  std::string path_of_silence() const { return path_ + "-at-stop"; }
  std::deque<Mark>::const_iterator first_beyond(Lsn position) const;

  io::Disk& disk_;
  const std::string path_;
  const ClusterId cluster_;
  std::deque<Mark> marks_;  // Their ends rise.

  bool has_file_ = false;
  Lsn saved_end_{};
  uint64_t saved_bytes_ = 0;
  size_t saved_marks_ = 0;
};

}  // namespace spillway::storage
