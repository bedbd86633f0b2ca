#include "cli/admin/backup.h"

#include <absl/time/time.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include "backup/backup.h"
#include "cli/admin/bulk_work.h"
#include "cli/admin/restore_source.h"
#include "cluster/registry/last_backup.h"
#include "cluster/witnesses/backup_head.h"
#include "storage/common/location.h"

namespace spillway::cli {
namespace {

// Expiry looks at one directory, and could not know of a backup elsewhere that rests on one in it.
Result<std::string> name_of_base(const BackupRequest& request) {
  if (request.base.find('/') == std::string::npos) return request.base;
  ASSIGN_OR_RETURN(const storage::Location base, storage::Location::parse(request.base));
  ASSIGN_OR_RETURN(const storage::Location backup, storage::Location::parse(request.location));
  if (base.servers != backup.servers ||
      storage::parent_of_path(base.path) != storage::parent_of_path(backup.path)) {
    return error(Code::invalid_argument, "--base {}: expected a backup in the same directory as {}",
                 request.base, request.location);
  }
  return storage::last_name_of_path(base.path);
}

bool shares_disk_with_cluster(const Target& target, const std::string& location) {
  struct stat backup{};
  struct stat cluster{};
  return target.local() != nullptr && stat(location.c_str(), &backup) == 0 &&
         stat(target.local()->directory().c_str(), &cluster) == 0 && backup.st_dev == cluster.st_dev;
}

std::string_view describe(backup::BackupFate fate, bool is_dry_run) {
  switch (fate) {
    case backup::BackupFate::kept:
      return "kept";
    case backup::BackupFate::kept_as_base:
      return "kept, as the base of a later one";
    case backup::BackupFate::unfinished:
      return "kept, with its base and the log since it began; finish it, or it expires after a later one";
    case backup::BackupFate::lacking_a_label:
      return "kept, but not counted: a server lacks its label, so a restore needs all the others";
    case backup::BackupFate::broken:
      return "kept, but it CANNOT BE RESTORED: a file, a base or a server's part is missing, damaged or cut "
             "short";
    case backup::BackupFate::quarantined:
      return "kept, but not counted: it has a QUARANTINED page";
    case backup::BackupFate::linked:
      return "only a link, so it is left alone and not counted";
    case backup::BackupFate::linked_and_old:
      return "only a link, so it is left alone and not counted; no log is kept for it";
    case backup::BackupFate::expired:
      return is_dry_run ? "would be removed" : "removed";
  }
  UNREACHABLE();
}

std::string describe(const backup::CatalogEntry& backup) {
  if (!backup.has_ended()) return backup.is_damaged ? "damaged" : "unfinished";
  return fmt::format(
      "{}, {}, {}{}", backup::format_time(backup.as_of), format_size(backup.size_bytes),
      backup.plan.is_incremental() ? "on top of " + backup.plan.base_name : "full",
      backup.lost_parts.empty() ? "" : fmt::format(", lost on {} of the servers", backup.lost_parts.size()));
}

// The archive would grow for ever if nobody looked into it.
Status complain_of_missing(const std::vector<backup::BackupRecord>& missing) {
  if (missing.empty()) return {};
  std::string lines;
  for (const backup::BackupRecord& record : missing) {
    if (record.copy() == backup::unrecorded_backups) {
      lines += fmt::format(
          "\n  --forget {}: any from before the archive had records, as under 0.3.0. To record those that "
          "you keep, first run this command on each of their directories",
          backup::name_of_unrecorded_backups);
    } else {
      lines += fmt::format("\n  --forget {}: {}", record.copy().to_string(),
                           record.place.empty() ? "its record is damaged" : record.place);
    }
  }
  return error(Code::not_found,
               "log is kept for backups that cannot be found. For each that is gone for good, give{}", lines);
}

}  // namespace

Status back_up(Target& target, const BackupRequest& request) {
  backup::BackupOptions options{.cluster = target.cluster_id(),
                                .location = request.location,
                                .is_incremental = request.is_incremental || !request.base.empty(),
                                .copies = request.copies};
  options.shares_disk_with_log = shares_disk_with_cluster(target, request.location);
  if (target.local() != nullptr) options.cluster_directory = target.local()->directory();
  ASSIGN_OR_RETURN(options.base, name_of_base(request));
  ASSIGN_OR_RETURN(options.keepers, target.keepers());
  options.find_signed_head = [&](const std::vector<io::Address>& keepers, const log::Lineage& lineage) {
    return cluster::find_head_for_backup(target.environment(), target.cluster_id(), keepers,
                                         target.etcd_endpoints(), lineage);
  };
  ASSIGN_OR_RETURN(const backup::BackupSummary backup,
                   backup::take_backup(target.environment(), options, show_progress));
  fmt::print("{} holds the database as of {}, in {}{}.\n", request.location,
             backup::format_time(backup.as_of), format_size(backup.size_bytes),
             backup.base.empty() ? "" : " on top of " + backup.base);
  cluster::LastBackup last_backup(target.environment(), target.etcd_endpoints(), target.cluster_id());
  if (const Status recorded = last_backup.record(backup.as_of); !recorded.ok()) {
    fmt::print(stderr, "The backup is whole, but the metric of the last backup will not show it: {}\n",
               recorded.message());
  }
  return {};
}

Status check_backup(const Access& access, backup::RestoreSource source) {
  return run_on_source(access, source, [&](io::Environment& environment) -> Status {
    ASSIGN_OR_RETURN(const backup::BackupCheck check,
                     backup::check_backup(environment, source, show_progress));
    if (check.quarantined_pages != 0) {
      return error(Code::corrupt,
                   "{} has {} quarantined pages or records of one, whose rows would be unreadable or in "
                   "doubt after a restore. Keep an older "
                   "backup, mend the cluster with `spillway release-page`, and take another",
                   source.backup, check.quarantined_pages);
    }
    if (!check.loss.ok()) {
      return error(Code::corrupt,
                   "{}. It can still be restored from the other copies, which are sound. The next backup "
                   "will be whole again",
                   check.loss.message());
    }
    if (!check.archive_damage.empty()) {
      return error(Code::corrupt, "the archive can still be restored from its other copies, but {}",
                   fmt::join(check.archive_damage, "; and "));
    }
    fmt::print("{} is sound{}. It restores {} of pages, as of {}.\n", source.backup,
               check.bases == 0 ? "" : ", and so is what it needs of its bases",
               format_size(check.page_bytes), backup::format_time(check.end_of_backup.as_of));
    if (const auto& end = check.end_of_archive) {
      fmt::print("The archive goes on from there without a gap for {}, up to {}.\n",
                 format_size(end->position - check.end_of_backup.position), backup::format_time(end->as_of));
    }
    return {};
  });
}

Status expire_backups(const Access& access, const backup::ExpiryOptions& options) {
  return run_bulk_work(access, [&](io::Environment& environment) -> Status {
    ASSIGN_OR_RETURN(const backup::ExpiryReport report,
                     backup::expire_backups(environment, options, show_progress));
    if (report.backups.empty()) return error(Code::not_found, "there are no backups in {}", options.backups);
    for (size_t index = 0; index < report.backups.size(); ++index) {
      fmt::print("{} ({}): {}\n", report.backups[index].name, describe(report.backups[index]),
                 describe(report.fates[index], options.is_dry_run));
    }
    for (const std::string& place : report.older_backups_elsewhere)
      fmt::print("{} is in another directory, and its log is kept too\n", place);
    if (!options.archive.empty()) {
      fmt::print("{} files of the archive: {}\n", report.expired_archive_files,
                 describe(backup::BackupFate::expired, options.is_dry_run));
    }
    return complain_of_missing(report.missing_backups);
  });
}

Result<io::WallTime> parse_time(const std::string& text) {
  for (const char* format : {"%Y-%m-%dT%H:%M:%E*S%Ez", "%Y-%m-%d %H:%M:%E*S%Ez"}) {
    if (absl::Time time; absl::ParseTime(format, text, &time, nullptr)) {
      return io::WallTime(io::Duration(absl::ToUnixNanos(time)));
    }
  }
  return error(Code::invalid_argument, "expected a time with its zone, such as 2027-01-04T15:30:00Z");
}

}  // namespace spillway::cli
