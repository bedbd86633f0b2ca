// ArchiveClock follows the ticks in the stretches of log that a restore reads, and says whether they prove
// where a chosen time lies (AR1). It does no I/O.
#pragma once

#include "backup/format/archive_format.h"
#include "backup/format/label.h"

namespace spillway::backup {

class ArchiveClock {
 public:
  explicit ArchiveClock(const BackupLabel& backup);

  void advance(const ArchiveExcerpt& excerpt);

  // Of the last agreed tick, or of the backup.
  io::WallTime time() const { return time_; }
  // Whether the ticks show that the log before `position` is no later than the chosen time.
  bool dates(Lsn position) const { return position <= undated_from_; }
  // Whether all clocks were set around the chosen time, which lies before `next`. `last` is the archive's
  // last agreed time, or zero.
  bool was_set_around(io::WallTime chosen, const page::Tick& next, page::ClusterTime last) const;

 private:
  io::WallTime time_;
  io::WallTime latest_;
  Lsn undated_from_;
};

}  // namespace spillway::backup
