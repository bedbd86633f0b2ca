#include "backup/expiry.h"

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

constexpr io::Duration patience_of_expiry = std::chrono::seconds(10);
// Only a backup that ended so long ago overtakes others. One that is running saves its redo seconds late.
constexpr io::Duration time_to_settle = std::chrono::minutes(1);
// A day of a busy ledger is 90,000 files.
constexpr size_t files_removed_at_once = 16;

// The shards of which one machine has all that the backup and its bases need, under the names that a restore
// will look for. The redo of a base is never needed.
storage::ShardSet whole_shards(const std::vector<CatalogEntry>& backups, const CatalogEntry& first,
                               size_t part) {
  if (first.parts_lacking_redo.contains(part)) return {};
  storage::ShardSet shards = first.plan.for_part(part).shards();
  const CatalogEntry* backup = &first;
  for (size_t links = 0; links < backups.size() && backup->has_ended() && !backup->lost_parts.contains(part);
       ++links) {
    if (const auto lacking = backup->shards_lacking_pieces.find(part);
        lacking != backup->shards_lacking_pieces.end())
      shards = shards - lacking->second;
    if (!backup->plan.is_incremental() || backup->parts_without_base.contains(part)) return shards;
    const auto base = std::ranges::find(backups, backup->plan.base_name, &CatalogEntry::name);
    if (base == backups.end() || base->plan.id != backup->plan.base) break;
    backup = &*base;
  }
  return {};
}

// BE5.
bool can_be_restored(const std::vector<CatalogEntry>& backups, const CatalogEntry& backup) {
  storage::ShardSet found;
  for (size_t part = 0; part < backup.plan.part_count; ++part)
    found = found | whole_shards(backups, backup, part);
  return found == storage::ShardSet::all();
}

// A backup was taken no earlier than those that it continues, whatever the clock of its command said.
std::vector<io::WallTime> earliest_possible_times(const std::vector<CatalogEntry>& backups) {
  std::vector<io::WallTime> times;
  for (const CatalogEntry& backup : backups) {
    io::WallTime time = backup.taken_at;
    for (size_t earlier = 0; earlier < times.size(); ++earlier) {
      if (backup.continues(backups[earlier])) time = std::max(time, times[earlier]);
    }
    times.push_back(time);
  }
  return times;
}

// Kept backups that continue each other.
struct Branch {
  const CatalogEntry* last;
  size_t count;
  const CatalogEntry* first;
  io::WallTime first_taken_at;
};

// Only a backup that continues this one takes its place. Where a history has forked, each side counts its
// own.
std::vector<Branch> branches_after(size_t index, const std::vector<CatalogEntry>& backups,
                                   const std::vector<io::WallTime>& times,
                                   const std::vector<BackupFate>& fates) {
  std::vector<Branch> branches;
  for (size_t later = backups.size(); --later > index;) {
    const CatalogEntry& backup = backups[later];
    if (fates[later] != BackupFate::kept || !backup.continues(backups[index])) continue;
    bool is_last = true;
    for (Branch& branch : branches) {
      if (!branch.last->continues(backup)) continue;
      branch = {branch.last, branch.count + 1, &backup, times[later]};
      is_last = false;
    }
    if (is_last) branches.push_back({&backup, 1, &backup, times[later]});
  }
  return branches;
}

// BE4.
void expire_overtaken(const std::vector<CatalogEntry>& backups, io::WallTime now,
                      std::vector<BackupFate>& fates) {
  for (size_t later = 0; later < backups.size(); ++later) {
    if (fates[later] != BackupFate::kept || backups[later].taken_at >= now - time_to_settle) continue;
    for (size_t index = 0; index < backups.size(); ++index) {
      const CatalogEntry& backup = backups[index];
      if (fates[index] == BackupFate::unfinished && backups[later].continues(backup) &&
          backup.recorded < backups[later].plan.began_at)
        fates[index] = BackupFate::expired;
    }
  }
}

// Bases are found by their ids, since one that has been renamed need only be given its name back. One that
// has lost a label looks unfinished, but it was complete when it was chosen, and its other parts still serve.
void keep_bases(const std::vector<CatalogEntry>& backups, std::vector<BackupFate>& fates) {
  std::vector<size_t> staying;
  for (size_t index = 0; index < backups.size(); ++index) {
    if (fates[index] != BackupFate::expired) staying.push_back(index);
  }
  while (!staying.empty()) {
    const BackupId base = backups[staying.back()].plan.base;
    staying.pop_back();
    for (size_t index = 0; index < backups.size(); ++index) {
      const bool is_half_removed = !backups[index].is_complete && backups[index].has_expiry_mark;
      if (fates[index] != BackupFate::expired || is_half_removed || backups[index].plan.id != base) continue;
      fates[index] = BackupFate::kept_as_base;
      staying.push_back(index);
    }
  }
}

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
    RETURN_IF_ERROR(decide_by_reading(environment, where, options, now, findings, report, show));
    bool is_settled = true;
    for (size_t index = 0; index < report.backups.size() && !options.is_dry_run; ++index) {
      const CatalogEntry& backup = report.backups[index];
      if (report.fates[index] != BackupFate::expired) {
        marked.erase(backup.name);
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

// All of it, unless that history has a backup which can be restored: its log is then not ours to judge.
Lsn oldest_needed_log(const ExpiryReport& report, ClusterId cluster, log::TimelineId history) {
  constexpr log::TimelineId unknown{};
  Lsn needed = max_lsn;
  bool has_kept_backup = false;
  for (size_t index = 0; index < report.backups.size(); ++index) {
    const CatalogEntry& backup = report.backups[index];
    const bool may_need_it =
        backup.point.history == history || backup.point.history == unknown || history == unknown;
    if (report.fates[index] == BackupFate::expired || backup.is_link) continue;
    if (backup.plan.cluster != cluster || !may_need_it) continue;
    has_kept_backup |= report.fates[index] == BackupFate::kept;
    needed = std::min(needed, backup.is_complete ? backup.position : backup.plan.began_at);
  }
  return has_kept_backup ? needed : no_lsn;
}

Result<std::vector<ArchiveFile>> find_expired_files(const Destination& archive, ClusterId cluster,
                                                    const ExpiryReport& report) {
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
    const Lsn needed = oldest_needed_log(report, cluster, file.name.timeline.history);
    if (file.name.start >= needed) continue;
    if (file.name.start + archive_file_reach > needed) {
      if (file.name == newest[series_of(file)]) continue;  // It may still be growing.
      const Result<ArchiveExcerpt> rest = file.repository->read_archive(file.path, {cluster, needed});
      if (!rest.ok() && !is_unreadable(rest.status())) return rest.status();
      if (!rest.ok() || rest->end > needed || rest->stop == ArchiveExcerpt::Stop::gap) continue;
    }
    expired.push_back(file);
  }
  // A tail is of use only at the end of the archive. But 0.2.0 went on adding tails to a node's newest file.
  std::set<std::pair<std::string, log::TimelineId>> series;
  for (const ArchiveFile& tail : listing.tails | std::views::reverse) {
    const bool is_newest = series.insert(series_of(tail)).second;
    if (tail.name.start < oldest_needed_log(report, cluster, tail.name.timeline.history) &&
        (tail.name.has_ticks() || !is_newest))
      expired.push_back(tail);
  }
  return expired;
}

}  // namespace

std::vector<BackupFate> decide_fates(const std::vector<CatalogEntry>& backups, const ExpiryPolicy& policy,
                                     io::WallTime now, const SoundnessByName& findings) {
  const std::vector<io::WallTime> times = earliest_possible_times(backups);
  std::vector<BackupFate> fates(backups.size(), BackupFate::expired);
  for (size_t index = backups.size(); index-- > 0;) {
    const CatalogEntry& backup = backups[index];
    const auto wants_it = [&](const Branch& kept) {
      const io::Duration reach =
          std::min(now - kept.first_taken_at, kept.last->running_time - kept.first->running_time);  // BE6.
      return kept.count < policy.keep_newest || (policy.keep_days.count() > 0 && reach < policy.keep_days);
    };
    const Soundness soundness = findings.contains(backup.name) ? findings.at(backup.name) : Soundness::sound;
    const std::vector<Branch> branches = branches_after(index, backups, times, fates);
    const bool is_wanted = branches.empty() || std::ranges::any_of(branches, wants_it);
    if (backup.is_link) {
      fates[index] = BackupFate::linked;
    } else if (backup.is_damaged) {
      if (is_wanted && !backup.has_expiry_mark) fates[index] = BackupFate::broken;
    } else if (!backup.is_complete) {
      // One that lacks a label does not count: its command may be about to take the other labels back.
      const bool is_of_use = is_wanted && backup.lacks_only_a_label;
      if (!backup.has_expiry_mark)
        fates[index] = is_of_use ? BackupFate::lacking_a_label : BackupFate::unfinished;
    } else if (is_wanted && soundness == Soundness::sound && can_be_restored(backups, backup)) {
      fates[index] = BackupFate::kept;
    } else if (is_wanted && !backup.has_expiry_mark) {
      // It does not count, or it could push out the last that works.
      fates[index] =
          soundness == Soundness::has_quarantined_page ? BackupFate::quarantined : BackupFate::broken;
    }
  }
  expire_overtaken(backups, now, fates);
  keep_bases(backups, fates);
  return fates;
}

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
    ASSIGN_OR_RETURN(const std::vector<ArchiveFile> files, find_expired_files(archive, cluster, report));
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
