// Takes a backup: each machine of the destination copies the pages of some shards straight from the stores,
// and records their redo meanwhile. The command only tells them when to begin and where to end.
// docs/guide/backup.md explains it. Only tasks may call it.
//   BK1. A backup has every transaction that was acknowledged before it began, and all or none of each other.
//   BK2. It never starts over. After any fault, the same call goes on with the files that are there.
//   BK3. If it succeeds, it has itself written or read every file that the backup needs.
//   BK4. Before it ends, a majority of the keepers have its record, which they put in the archive (RT4).
//   BK5. The head in its label is asked for once all pages are copied, and the backup ends after that head.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "backup/common/progress_meter.h"
#include "io/environment.h"
#include "log/protocol/lineage.h"
#include "storage/placement/layout.h"

namespace spillway::backup {

struct BackupOptions {
  ClusterId cluster{};
  std::vector<io::Address> keepers;
  std::string location;  // Missing, empty, or an unfinished backup. See Location.
  storage::Layout layout;
  // Whether to copy only what has changed since `base`, which is the name of a backup beside this one.
  // Without a name, it is the cluster's newest there; and if there is none, the backup is a full one.
  bool is_incremental = false;
  std::string base;
  // On how many servers each shard is kept. Zero is as many as in the base, or else two if there are two.
  size_t copies = 0;
  // Whether the location is on a disk that a keeper uses. See LogAwarePacer.
  bool shares_disk_with_log = false;
  // It gives up when nothing has been copied for so long.
  io::Duration patience = std::chrono::minutes(2);
  std::string cluster_directory;  // See BackupLabel.
  // Gives the label's signed head, for the log that those keepers hold. Without it the label has none.
  std::function<Result<std::string>(const std::vector<io::Address>& keepers, const log::Lineage&)>
      find_signed_head;
};

struct BackupSummary {
  Lsn position{};
  io::WallTime as_of;  // See BackupLabel.
  uint64_t size_bytes = 0;
  std::string base;  // Empty for a full backup.
};

Result<BackupSummary> take_backup(io::Environment& environment, const BackupOptions& options,
                                  const ShowProgress& show);

}  // namespace spillway::backup
