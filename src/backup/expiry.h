// Removes the backups in one directory that a policy no longer wants, and the log that only they needed.
// retention.h decides which those are. Only tasks may call it.
//   BE1. What is kept can be restored as before: the bases of a kept backup are kept, and so is the archive
//        from the end of the oldest.
//   BE2. A backup is marked before it is removed, and spared if another has begun to rest on it meanwhile.
//        A new backup writes its plan first and then looks for the mark, so one of the two sees the other.
//   BE3. After a crash at any point, each backup is whole or plainly incomplete, and the next run goes on.
//   BE4. An unfinished backup counts as kept until it is overtaken: one that is kept began after it last
//        followed the log. Should it be taken up again just then, it looks for the mark after writing its
//        label. So either it fails, or it is seen to be complete.
//   BE5. Only a backup that is in this directory, and of which every page has just been built and found fit
//        for use, takes the place of another.
//   BE6. Days have passed only if both our wall clock and the cluster's running time, as of the newest kept
//        backup, say so. So no jump of any clock removes more.
//   BE7. A backup that is removed leaves a tombstone in the newest that is kept. So a later expiry, of any
//        directory and any archive, can tell it from one that was moved (RT4).
#pragma once

#include <string>
#include <vector>

#include "backup/common/progress_meter.h"
#include "backup/retention.h"
#include "io/environment.h"

namespace spillway::backup {

inline constexpr CopyId unrecorded_backups{};
inline constexpr std::string_view name_of_unrecorded_backups = "unrecorded";

struct ExpiryOptions {
  std::string backups;  // The directory that holds them. See Location.
  // If empty, it is left alone. Otherwise the log before the oldest kept backup goes, which gains its room;
  // that was not measured. It is off because only the operator knows the place. Turn it on for a cluster
  // that has an archive (journal/backups.md).
  std::string archive;
  ExpiryPolicy policy;
  // Gains a look at what would go, which is nothing to measure. It is off because it removes nothing. Turn it
  // on to try a new policy. Expiry is in journal/backups.md; this has no entry of its own.
  bool is_dry_run = false;
  // Gains the room of the log that only backups elsewhere need, which was not measured. It is off because
  // those then restore only to their own ends. Turn it on if that is all that they are kept for
  // (journal/bugs/backup-log-of-other-directories.md).
  bool ignores_other_backups = false;
  // The operator's word that these are gone if they are missing (RT4), or `unrecorded_backups` (RT5).
  std::set<CopyId> forgotten;
};

struct ExpiryReport {
  std::vector<CatalogEntry> backups;
  std::vector<BackupFate> fates;
  size_t expired_archive_files = 0;
  std::vector<std::string> older_backups_elsewhere;  // The places of those for which more log is kept.
  // Those that cannot be found, and for which more log is kept. One may stand for `unrecorded_backups`.
  std::vector<BackupRecord> missing_backups;
};

Result<ExpiryReport> expire_backups(io::Environment& environment, const ExpiryOptions& options,
                                    const ShowProgress& show);

}  // namespace spillway::backup
