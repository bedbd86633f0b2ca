#include "backup/expiry.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "backup/log_expiry.h"
#include "backup/server/local_repository.h"

namespace spillway::backup {
namespace {

// They outlast their records, since the keepers tell each new archive of their latest backups.
constexpr size_t most_inherited_tombstones = 100;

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

// BE7. One that cannot be left only keeps more log, and must not stop an expiry that is to make room.
void leave_tombstones(const Destination& where, ClusterId cluster, const ExpiryOptions& options,
                      ExpiryReport& report) {
  const std::string location = absolute_location(options.backups, where.path);
  std::set<Tombstone> tombstones;
  CatalogEntry* heir = nullptr;
  for (size_t index = 0; index < report.backups.size(); ++index) {
    CatalogEntry& backup = report.backups[index];
    if (backup.plan.cluster != cluster) continue;
    if (report.fates[index] == BackupFate::kept) heir = &backup;
    if (report.fates[index] != BackupFate::expired) continue;
    tombstones.insert(
        {backup.plan.began_at, backup.plan.id, checksum_of_path(location) ^ backup.birth_in(location)});
    for (const Tombstone& inherited :
         backup.tombstones | std::views::reverse | std::views::take(most_inherited_tombstones))
      tombstones.insert(inherited);
  }
  CHECK(heir != nullptr);
  for (const Tombstone& tombstone : tombstones) {
    heir->tombstones.insert(tombstone);
    if (options.is_dry_run) continue;
    for (const auto& repository : where.repositories)
      repository->add_record(path_in(path_in(where.path, heir->name), tombstone.to_string()), "").ignore();
  }
}

}  // namespace

Result<ExpiryReport> expire_backups(io::Environment& environment, const ExpiryOptions& options,
                                    const ShowProgress& show) {
  ASSIGN_OR_RETURN(const Destination where,
                   open_destination(environment, options.backups, patience_of_expiry));
  ASSIGN_OR_RETURN(ExpiryReport report, mark_expired(environment, where, options, show));
  const std::set<ClusterId> clusters = clusters_with_kept_backups(report);
  for (const ClusterId cluster : clusters) leave_tombstones(where, cluster, options, report);
  // The newest go first, so that no complete backup is ever left without its base.
  for (size_t index = report.backups.size(); index-- > 0 && !options.is_dry_run;) {
    if (report.fates[index] != BackupFate::expired) continue;
    for (const auto& repository : where.repositories) {
      RETURN_IF_ERROR(repository->remove_part(path_in(where.path, report.backups[index].name)));
    }
  }
  // The disk may have had no room for them.
  for (const ClusterId cluster : clusters) leave_tombstones(where, cluster, options, report);
  if (options.archive.empty()) return report;

  ASSIGN_OR_RETURN(const Destination archive,
                   open_destination(environment, options.archive, patience_of_expiry));
  for (const ClusterId cluster : clusters)
    RETURN_IF_ERROR(expire_log(environment, where, archive, cluster, options, report, show));
  return report;
}

}  // namespace spillway::backup
