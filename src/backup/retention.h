// Decides what may be destroyed: which backup may be written to again, which may be removed, and how much of
// the archive. It does no I/O. expiry.h has the rules BE1 to BE6.
//   RT1. Only what has been read permits anything. A file that is missing, or cannot be read, never does.
//   RT2. A backup is written to again only if all its parts say that it is unfinished (BL3).
//   RT3. Nothing expires beside a backup of which nobody can tell what it needs.
//   RT4. A recorded backup keeps its log until it is proven gone: by a tombstone in its directory, or by the
//        operator's word. That it is not there proves nothing, since it may have been moved with its disk.
//   RT5. Log from before the records began is kept until the operator says that no unknown backup needs it.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "backup/repository/backup_records.h"
#include "backup/restore.h"

namespace spillway::backup {

// RT2. Fails as already_exists. `neighbours` matter only if the backup predates the mark.
Status check_may_resume(const CatalogEntry& backup, const std::vector<CatalogEntry>& neighbours,
                        std::string_view place);

// RT3.
Status check_may_expire_among(const std::vector<CatalogEntry>& backups);

// It holds for each cluster by itself. A backup stays if either rule wants it.
struct ExpiryPolicy {
  size_t keep_newest = 1;
  // Enough is kept to restore to any time in so many days, which includes the last backup before them (BE6).
  // It is off because only the operator knows how far back that must reach; the room that it takes was not
  // measured. Turn it on if you owe restores for a number of days (journal/backups.md).
  std::chrono::days keep_days{};
};

enum class BackupFate : uint8_t {
  kept,
  kept_as_base,
  unfinished,
  lacking_a_label,
  broken,
  quarantined,
  linked,
  linked_and_old,  // It would expire if it were in this directory, so no log is kept for it.
  expired
};

// Of the backups that have been read, by name.
using SoundnessByName = std::map<std::string, Soundness>;

// One for each of `backups`, which are oldest first. It presumes that unread ones are sound.
std::vector<BackupFate> decide_fates(const std::vector<CatalogEntry>& backups, const ExpiryPolicy& policy,
                                     io::WallTime now, const SoundnessByName& findings = {});

struct BackupDirectory {
  uint32_t path = 0;              // checksum_of_path().
  std::optional<uint32_t> birth;  // RC3. None on servers (RC4).
  std::vector<CatalogEntry> backups;
};

// What a directory holds, or nothing if it is not there. By checksum_of_directory().
using BackupsByDirectory = std::map<uint32_t, BackupDirectory>;

enum class Whereabouts : uint8_t { present, missing, gone };

// RT4. A copy in another directory changes nothing.
Whereabouts find_whereabouts(const StoredRecord& record, const BackupsByDirectory& directories,
                             const std::set<CopyId>& forgotten);

// RT5.
bool are_all_recorded_from(Lsn position, const std::vector<StoredRecord>& records);

// That of a backup whose fate is decided elsewhere.
struct LogNeed {
  log::TimelineId history{};  // Zero may be any.
  Lsn from{};
};

// The archive of that history may go up to there. It is zero unless the history has a backup that is kept:
// its log is then not ours to judge.
Lsn oldest_needed_log(const std::vector<CatalogEntry>& backups, const std::vector<BackupFate>& fates,
                      ClusterId cluster, log::TimelineId history, const std::vector<LogNeed>& elsewhere = {});

}  // namespace spillway::backup
