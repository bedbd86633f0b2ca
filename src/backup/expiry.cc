#include "backup/expiry.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "backup/common/parallel.h"
#include "backup/repository/archive_files.h"
#include "backup/repository/backup_directories.h"
#include "backup/server/local_repository.h"
#include "storage/common/location.h"

namespace spillway::backup {
namespace {

constexpr io::Duration patience_of_expiry = std::chrono::seconds(10);
// A day of a busy ledger is 90,000 files.
constexpr size_t files_removed_at_once = 16;

Status set_marks(const Destination& where, const std::string& name, bool is_marked) {
  for (const auto& repository : where.repositories) {
    RETURN_IF_ERROR(repository->set_expiry_mark(path_in(where.path, name), is_marked));
  }
  return {};
}

// BE5. Each one that turns out to be unsound makes an older one count, which is then read too.
Status decide_by_reading(io::Environment& environment, const Destination& where, const ExpiryOptions& options,
                         io::WallTime now, SoundnessByName& findings, ExpiryReport& report,
                         const ShowProgress& show) {
  report.fates = decide_fates(report.backups, options.policy, now, findings);
  for (size_t index = report.backups.size(); index-- > 0;) {
    const std::string& name = report.backups[index].name;
    if (std::ranges::count(report.fates, BackupFate::expired) == 0) break;
    if (report.fates[index] != BackupFate::kept || findings.contains(name)) continue;
    ASSIGN_OR_RETURN(findings[name], find_soundness(environment, where, name, show));
    report.fates = decide_fates(report.backups, options.policy, now, findings);
  }
  return {};
}

// BE2. It ends when a listing shows that all that is to go was marked before the listing began.
Result<ExpiryReport> mark_expired(io::Environment& environment, const Destination& where,
                                  const ExpiryOptions& options, const ShowProgress& show) {
  SoundnessByName findings;
  const io::WallTime now = io::wall_time();
  for (std::set<std::string> marked;;) {
    ExpiryReport report;
    ASSIGN_OR_RETURN(report.backups, list_backups(where, where.path, FileCheck::sizes));
    RETURN_IF_ERROR(check_may_expire_among(report.backups));
    RETURN_IF_ERROR(decide_by_reading(environment, where, options, now, findings, report, show));
    bool is_settled = true;
    for (size_t index = 0; index < report.backups.size() && !options.is_dry_run; ++index) {
      const CatalogEntry& backup = report.backups[index];
      if (report.fates[index] != BackupFate::expired) {
        marked.erase(backup.name);
        // BL3. Its command was killed at the last moment, and it is about to take the place of others.
        if (report.fates[index] == BackupFate::kept && backup.is_marked_unfinished)
          RETURN_IF_ERROR(where.commit_backup(path_in(where.path, backup.name)));
        if (backup.has_expiry_mark && !backup.is_link) RETURN_IF_ERROR(set_marks(where, backup.name, false));
      } else if (marked.insert(backup.name).second) {
        RETURN_IF_ERROR(set_marks(where, backup.name, true));
        is_settled = false;
      }
    }
    if (is_settled) return report;
  }
}

std::set<ClusterId> clusters_with_kept_backups(const ExpiryReport& report) {
  std::set<ClusterId> clusters;
  for (size_t index = 0; index < report.backups.size(); ++index) {
    if (report.fates[index] == BackupFate::kept) clusters.insert(report.backups[index].plan.cluster);
  }
  return clusters;
}

// RT1. Backups that are not there may be on another machine, or on a disk that is not mounted, whose mount
// point is a directory like any other.
Result<std::vector<CatalogEntry>> list_other_directory(io::Environment& environment, ClusterId cluster,
                                                       const std::string& location) {
  ASSIGN_OR_RETURN(const Destination where, open_destination(environment, location, patience_of_expiry));
  ASSIGN_OR_RETURN(std::vector<CatalogEntry> backups, list_backups(where, where.path, FileCheck::none));
  const auto unreadable = std::ranges::find_if(backups, &CatalogEntry::is_unreadable);
  if (unreadable != backups.end()) return unreadable->damage;
  std::erase_if(backups, [&](const CatalogEntry& backup) { return backup.plan.cluster != cluster; });
  if (backups.empty()) return error(Code::not_found, "none of them is there");
  return backups;
}

// BE7. Each is named by its whole place.
Result<std::vector<CatalogEntry>> list_other_backups(io::Environment& environment, const Destination& archive,
                                                     ClusterId cluster, const std::string& own_location) {
  ASSIGN_OR_RETURN(std::set<std::string> locations, read_backup_directories(archive, cluster));
  locations.erase(own_location);
  std::vector<CatalogEntry> others;
  for (const std::string& location : locations) {
    Result<std::vector<CatalogEntry>> backups = list_other_directory(environment, cluster, location);
    RETURN_IF_ERROR(backups.status().with_context(fmt::format("backups were also taken to {}", location)));
    for (CatalogEntry& backup : *backups) {
      backup.name = path_in(location, backup.name);
      others.push_back(std::move(backup));
    }
  }
  return others;
}

Result<std::vector<ArchiveFile>> find_expired_files(const Destination& archive, ClusterId cluster,
                                                    const ExpiryReport& report,
                                                    const std::vector<CatalogEntry>& others) {
  ArchiveListing listing;
  for (const auto& repository : archive.repositories)
    RETURN_IF_ERROR(listing.add_cluster(*repository, archive_directory_of(archive.path, cluster)));
  const std::vector<ArchiveFile>& files = listing.files;
  const auto series_of = [&](const ArchiveFile& file) {
    return std::pair(storage::parent_of_path(file.describe()), file.name.timeline.id);
  };
  std::map<std::pair<std::string, log::TimelineId>, ArchiveFileName> newest;
  for (const ArchiveFile& file : files) newest[series_of(file)] = file.name;

  std::vector<ArchiveFile> expired;
  for (const ArchiveFile& file : files) {
    const Lsn needed =
        oldest_needed_log(report.backups, report.fates, cluster, file.name.timeline.history, others);
    if (file.name.start >= needed) continue;
    if (file.name.start + archive_file_reach > needed) {
      if (file.name == newest[series_of(file)]) continue;  // It may still be growing.
      const Result<ArchiveExcerpt> rest = file.repository->read_archive(file.path, {cluster, needed});
      if (!rest.ok() && !is_unreadable(rest.status())) return rest.status();
      if (!rest.ok() || rest->end > needed || rest->stop != ArchiveExcerpt::Stop::end_of_file)
        continue;  // RT1.
    }
    expired.push_back(file);
  }
  // A tail is of use only at the end of the archive. But 0.2.0 went on adding tails to a node's newest file.
  std::set<std::pair<std::string, log::TimelineId>> series;
  for (const ArchiveFile& tail : listing.tails | std::views::reverse) {
    const bool is_newest = series.insert(series_of(tail)).second;
    if (tail.name.start <
            oldest_needed_log(report.backups, report.fates, cluster, tail.name.timeline.history, others) &&
        (tail.name.has_ticks() || !is_newest))
      expired.push_back(tail);
  }
  return expired;
}

}  // namespace

Result<ExpiryReport> expire_backups(io::Environment& environment, const ExpiryOptions& options,
                                    const ShowProgress& show) {
  ASSIGN_OR_RETURN(const Destination where,
                   open_destination(environment, options.backups, patience_of_expiry));
  ASSIGN_OR_RETURN(ExpiryReport report, mark_expired(environment, where, options, show));
  // The newest go first, so that no complete backup is ever left without its base.
  for (size_t index = report.backups.size(); index-- > 0 && !options.is_dry_run;) {
    if (report.fates[index] != BackupFate::expired) continue;
    for (const auto& repository : where.repositories) {
      RETURN_IF_ERROR(repository->remove_part(path_in(where.path, report.backups[index].name)));
    }
  }
  if (options.archive.empty()) return report;

  ASSIGN_OR_RETURN(const Destination archive,
                   open_destination(environment, options.archive, patience_of_expiry));
  for (const ClusterId cluster : clusters_with_kept_backups(report)) {
    Result<std::vector<CatalogEntry>> others = std::vector<CatalogEntry>();
    if (!options.ignores_other_backups)
      others =
          list_other_backups(environment, archive, cluster, absolute_location(options.backups, where.path));
    if (!others.ok()) {
      return error(
          others.status().code(),
          "{}. So no log is removed. If those backups are gone, remove the files *{}* that name them "
          "from the archive, or give --ignore-other-backups",
          others.status().message(), backup_directory_infix);
    }
    for (const CatalogEntry& other : *others) {
      if (other.needs_log_from() <
          oldest_needed_log(report.backups, report.fates, cluster, other.point.history))
        report.older_backups_elsewhere.push_back(other.name);
    }
    ASSIGN_OR_RETURN(const std::vector<ArchiveFile> files,
                     find_expired_files(archive, cluster, report, *others));
    report.expired_archive_files += files.size();
    if (options.is_dry_run) continue;
    ProgressMeter meter(show, "removing old log", files.size());
    RETURN_IF_ERROR(for_each_in_parallel(environment, files.size(), files_removed_at_once, [&](size_t index) {
      meter.add(1);
      return files[index].repository->remove_from_archive(files[index].path);
    }));
  }
  return report;
}

}  // namespace spillway::backup
