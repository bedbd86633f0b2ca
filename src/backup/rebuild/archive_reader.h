// Reads a log archive up to a chosen time. It takes each stretch of the log from whichever node archived it.
//   AR1. It yields every commit that was acknowledged a tick's resolution before that time, and none that was
//        asked for after it. If the ticks do not prove that, it fails and names the last time that they do.
//   AR2. A gap or damage before that time is an error, never taken for the end of the archive. So is
//        damage at the end, unless some file ends there intact, and a lost file that a trailer proves.
//   AR3. Damage costs only the chunks that it touches, or the file if that cannot be read, and any node's
//        copy of those will do.
//   AR4. Where it ends depends on the files alone, so nodes that are restored one by one end alike.
//   AR5. Of three servers or more, it does without one that does not answer, and says so. The keepers put
//        their copies of a stretch on different ones. Of two, the lost one may have more, so it then ends
//        only where a tick or the keepers prove the end.
//   AR6. It yields only log that continues the backup's, whatever other histories the archive holds.
//   AR7. No file can show that nothing follows it. So it ends with the archive only on the word of the
//        keepers or of the operator.
//   AR8. It yields no log that another node's copy contradicts (CC1).
#pragma once

#include <absl/functional/function_ref.h>

#include "backup/rebuild/archived_log.h"
#include "io/environment.h"

namespace spillway::backup {

// Where a restore is to end.
struct RecoveryTarget {
  io::WallTime until = io::WallTime::max();
  bool accepts_archive_end = false;         // The operator's word that nothing follows.
  std::vector<io::Address> keepers;         // Whom to ask instead. If empty, those that the backup names.
  std::optional<log::TimelineId> timeline;  // The operator's choice, if the log has gone on in two ways.
};

struct ArchiveEnd {
  Lsn read_until{};
  // The end of the last change. The ticks of an idle cluster do not move it (AR4).
  Lsn position{};
  log::TimelineId timeline{};  // Of the last byte before that.
  io::WallTime time;           // The database was in that state then.
};

using TakeRedo = absl::FunctionRef<Status(const ExcerptsByShard&)>;

// Passes on the `wanted` shards' records, one stretch of the log after the other, from the end of the backup.
// It gives a running cluster some seconds to archive what is wanted.
Result<ArchiveEnd> read_archive(io::Environment& environment, ArchivedLog& log, const BackupLabel& backup,
                                const RecoveryTarget& target, const storage::ShardSet& wanted, TakeRedo take,
                                const ShowProgress& show);

}  // namespace spillway::backup
