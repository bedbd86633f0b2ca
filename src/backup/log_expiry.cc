#include "backup/log_expiry.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "backup/common/parallel.h"
#include "backup/repository/archive_files.h"
#include "backup/server/local_repository.h"
#include "storage/common/location.h"

namespace spillway::backup {
namespace {

// A day of a busy ledger is 90,000 files.
constexpr size_t files_removed_at_once = 16;

class LogExpiry {
 public:
  LogExpiry(io::Environment& environment, const Destination& where, const Destination& archive,
            ClusterId cluster, const ExpiryOptions& options, ExpiryReport& report)
      : environment_(environment),
        where_(where),
        archive_(archive),
        cluster_(cluster),
        options_(options),
        report_(report),
        location_(absolute_location(options.backups, where.path)) {}

  Status run(const ShowProgress& show) {
    // The log is listed first, so a backup that is recorded too late to be seen needs none of it.
    for (const auto& repository : archive_.repositories)
      RETURN_IF_ERROR(listing_.add_cluster(*repository, archive_directory_of(archive_.path, cluster_)));
    if (listing_.files.empty()) return {};
    ASSIGN_OR_RETURN(records_, read_backup_records(archive_, cluster_));
    RETURN_IF_ERROR(list_directories());
    ASSIGN_OR_RETURN(const std::vector<ArchiveFile> files, choose_files());
    report_.expired_archive_files += files.size();
    if (options_.is_dry_run) return {};

    ProgressMeter meter(show, "removing old log", files.size());
    RETURN_IF_ERROR(
        for_each_in_parallel(environment_, files.size(), files_removed_at_once, [&](size_t index) {
          meter.add(1);
          return files[index].repository->remove_from_archive(files[index].path);
        }));
    RETURN_IF_ERROR(remove_records_of_gone_backups());
    remove_tombstones_of_returned_backups();
    return add_records();  // Last, since the archive may have been full.
  }

 private:
  Lsn needed_from(log::TimelineId history, const std::vector<LogNeed>& needs) const {
    return oldest_needed_log(report_.backups, report_.fates, cluster_, history, needs);
  }

  bool has_whereabouts(const StoredRecord& record, Whereabouts whereabouts) const {
    return !record.is_starting_mark() &&
           find_whereabouts(record, directories_, options_.forgotten) == whereabouts;
  }

  bool is_recorded(BackupId backup, uint32_t directory, std::optional<uint32_t> birth = {}) const {
    return std::ranges::any_of(records_, [&](const StoredRecord& record) {
      return record.backup == backup && record.directory == directory && (!birth || record.is_of(*birth));
    });
  }

  void note_backup(const std::string& location, CatalogEntry backup) {
    backup.name = path_in(location, backup.name);
    if (backup.plan.cluster != cluster_) return;
    BackupDirectory& directory = directories_[checksum_of_directory(location)];
    directory.path = checksum_of_path(location);
    if (!storage::Location::is_remote(location)) directory.birth = birth_of_directory(location);
    directory.backups.push_back(std::move(backup));
  }

  Status list_other_directory(const std::string& location) {
    ASSIGN_OR_RETURN(const Destination other, open_destination(environment_, location, patience_of_expiry));
    ASSIGN_OR_RETURN(const std::vector<CatalogEntry> backups,
                     list_backups(other, other.path, FileCheck::none));
    for (const CatalogEntry& backup : backups) note_backup(location, backup);
    const auto unreadable = std::ranges::find_if(backups, &CatalogEntry::is_unreadable);
    return unreadable == backups.end() ? Status() : unreadable->damage;  // RT3.
  }

  Status list_directories() {
    for (size_t index = 0; index < report_.backups.size(); ++index) {
      if (report_.fates[index] != BackupFate::expired) note_backup(location_, report_.backups[index]);
    }
    if (options_.ignores_other_backups) return {};
    std::map<uint32_t, Status> outcomes{{checksum_of_directory(location_), Status()}};
    for (const BackupRecord& record : records_) {
      if (record.is_starting_mark() || record.place.empty()) continue;
      const auto [outcome, is_new] = outcomes.try_emplace(record.directory);
      if (is_new) outcome->second = list_other_directory(record.place.substr(0, record.place.rfind('/') + 1));
      if (outcome->second.ok() || options_.forgotten.contains(record.copy())) continue;
      return error(
          outcome->second.code(),
          "no log is removed, since the directory of the backup {} cannot be read: {}. If it is gone for "
          "good, give --forget {}",
          record.place, outcome->second.message(), ids_recorded_in(record.directory));
    }
    return {};
  }

  std::string ids_recorded_in(uint32_t directory) const {
    std::string ids;
    for (const BackupRecord& record : records_) {
      if (record.directory == directory)
        ids += fmt::format("{}{}", ids.empty() ? "" : ",", record.copy().to_string());
    }
    return ids;
  }

  // A link of ours counts if the backup was taken here, and has been moved since.
  std::vector<LogNeed> find_needs_of_present_backups() {
    std::vector<LogNeed> needs;
    for (const auto& [directory, found] : directories_) {
      const bool is_ours = directory == checksum_of_directory(location_);
      for (const CatalogEntry& backup : found.backups) {
        if (is_ours && !(backup.is_link && is_recorded(backup.plan.id, directory))) continue;
        needs.push_back({backup.point.history, backup.needs_log_from()});
        if (backup.needs_log_from() < needed_from(backup.point.history, {}))
          report_.older_backups_elsewhere.push_back(backup.name);
      }
    }
    return needs;
  }

  std::vector<BackupRecord> find_missing_backups() const {
    std::vector<BackupRecord> missing;
    if (!are_all_recorded_from(listing_.files.front().name.start, records_) &&
        !options_.forgotten.contains(unrecorded_backups))
      missing.push_back({unrecorded_backups.backup});
    for (const StoredRecord& record : records_) {
      if (has_whereabouts(record, Whereabouts::missing)) missing.push_back(record);
    }
    return missing;
  }

  Result<std::vector<ArchiveFile>> choose_files() {
    if (options_.ignores_other_backups) return find_expired_files({});
    const std::vector<LogNeed> of_present = find_needs_of_present_backups();
    ASSIGN_OR_RETURN(std::vector<ArchiveFile> files, find_expired_files(of_present));
    std::vector<BackupRecord> missing = find_missing_backups();
    std::erase_if(missing, [&](const BackupRecord& record) {
      return record.history != log::TimelineId{} &&
             record.position >= needed_from(record.history, of_present);
    });
    if (missing.empty()) return files;

    std::vector<LogNeed> needs = of_present;
    for (const BackupRecord& record : missing) needs.push_back({record.history, record.position});
    const size_t without_them = files.size();
    ASSIGN_OR_RETURN(files, find_expired_files(needs));
    if (files.size() < without_them) std::ranges::move(missing, std::back_inserter(report_.missing_backups));
    return files;
  }

  Result<std::vector<ArchiveFile>> find_expired_files(const std::vector<LogNeed>& needs) const {
    const std::vector<ArchiveFile>& files = listing_.files;
    const auto series_of = [&](const ArchiveFile& file) {
      return std::pair(storage::parent_of_path(file.describe()), file.name.timeline.id);
    };
    std::map<std::pair<std::string, log::TimelineId>, ArchiveFileName> newest;
    for (const ArchiveFile& file : files) newest[series_of(file)] = file.name;

    std::vector<ArchiveFile> expired;
    for (const ArchiveFile& file : files) {
      const Lsn needed = needed_from(file.name.timeline.history, needs);
      if (file.name.start >= needed) continue;
      if (file.name.reach() > needed) {
        if (file.name == newest[series_of(file)]) continue;  // It may still be growing.
        const Result<ArchiveExcerpt> rest = file.repository->read_archive(file.path, {cluster_, needed});
        if (!rest.ok() && !is_unreadable(rest.status())) return rest.status();
        if (!rest.ok() || rest->end > needed || rest->stop != ArchiveExcerpt::Stop::end_of_file)
          continue;  // RT1.
      }
      expired.push_back(file);
    }
    // A tail is of use only at the end of the archive. But 0.2.0 went on adding tails to a node's newest
    // file.
    std::set<std::pair<std::string, log::TimelineId>> series;
    for (const ArchiveFile& tail : listing_.tails | std::views::reverse) {
      const bool is_newest = series.insert(series_of(tail)).second;
      if (tail.name.start < needed_from(tail.name.timeline.history, needs) &&
          (tail.name.has_ticks() || !is_newest))
        expired.push_back(tail);
    }
    for (const ArchiveFile& head : listing_.heads) {
      if (head.name.start < needed_from(head.name.timeline.history, needs)) expired.push_back(head);
    }
    return expired;
  }

  Status remove_records_of_gone_backups() const {
    for (const StoredRecord& record : records_) {
      if (!has_whereabouts(record, Whereabouts::gone)) continue;
      for (const auto& [repository, path] : record.files)
        RETURN_IF_ERROR(repository->remove_from_archive(path));
    }
    return {};
  }

  bool stays_here(BackupId backup) const {
    for (size_t index = 0; index < report_.backups.size(); ++index) {
      if (report_.backups[index].plan.id == backup && report_.fates[index] != BackupFate::expired)
        return true;
    }
    return false;
  }

  void remove_tombstones_of_returned_backups() const {
    for (size_t index = 0; index < report_.backups.size(); ++index) {
      const CatalogEntry& backup = report_.backups[index];
      if (backup.plan.cluster != cluster_ || report_.fates[index] != BackupFate::kept) continue;
      for (const Tombstone& tombstone : backup.tombstones) {
        if (!stays_here(tombstone.backup)) continue;
        for (const auto& repository : where_.repositories)
          repository->remove_from_archive(path_in(path_in(where_.path, backup.name), tombstone.to_string()))
              .ignore();
      }
    }
  }

  // Of the backups that were copied or moved to where they are, or that an earlier version took.
  Status add_records() const {
    const auto add = [&](const BackupRecord& record) {
      return write_backup_record(archive_, cluster_, expiry_as_writer, {record}, &Repository::add_record);
    };
    for (const auto& [directory, found] : directories_) {
      for (const CatalogEntry& backup : found.backups) {
        if (!backup.has_ended() || backup.is_link || backup.has_expiry_mark) continue;
        BackupRecord record = BackupRecord::of(backup.plan, backup.point.history, backup.name);
        record.birth = found.birth.value_or(backup.own_birth);
        if (!is_recorded(backup.plan.id, directory, record.birth)) RETURN_IF_ERROR(add(record));
      }
    }
    return options_.forgotten.contains(unrecorded_backups)
               ? add(BackupRecord::starting_mark(no_lsn, MarkKind::operators))
               : Status();
  }

  io::Environment& environment_;
  const Destination& where_;
  const Destination& archive_;
  const ClusterId cluster_;
  const ExpiryOptions& options_;
  ExpiryReport& report_;
  const std::string location_;  // Of `where_`.
  ArchiveListing listing_;
  std::vector<StoredRecord> records_;
  BackupsByDirectory directories_;  // Only the cluster's backups that stay, each named by its whole place.
};

}  // namespace

Status expire_log(io::Environment& environment, const Destination& where, const Destination& archive,
                  ClusterId cluster, const ExpiryOptions& options, ExpiryReport& report,
                  const ShowProgress& show) {
  return LogExpiry(environment, where, archive, cluster, options, report).run(show);
}

}  // namespace spillway::backup
