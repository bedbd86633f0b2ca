#include "backup/retention.h"

#include <algorithm>

namespace spillway::backup {
namespace {

// Only a backup that ended so long ago overtakes others. One that is running saves its redo seconds late.
constexpr io::Duration time_to_settle = std::chrono::minutes(1);

// The mark alone is no proof: an expiry with another policy may have been killed before it removed anything.
bool is_half_removed(const CatalogEntry& backup) { return backup.has_expiry_mark && !backup.has_ended(); }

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

// Bases are found by their ids, since one that has been renamed need only be given its name back.
void keep_bases(const std::vector<CatalogEntry>& backups, std::vector<BackupFate>& fates) {
  std::vector<size_t> staying;
  for (size_t index = 0; index < backups.size(); ++index) {
    if (fates[index] != BackupFate::expired) staying.push_back(index);
  }
  while (!staying.empty()) {
    const BackupId base = backups[staying.back()].plan.base;
    staying.pop_back();
    for (size_t index = 0; index < backups.size(); ++index) {
      if (fates[index] != BackupFate::expired || is_half_removed(backups[index]) ||
          backups[index].plan.id != base)
        continue;
      fates[index] = BackupFate::kept_as_base;
      staying.push_back(index);
    }
  }
}

}  // namespace

Status check_may_resume(const CatalogEntry& backup, const std::vector<CatalogEntry>& neighbours,
                        std::string_view place) {
  const auto refuse = [&](std::string_view what) {
    return error(Code::already_exists, "{} is not empty: it holds {}, so it is left alone", place, what);
  };
  if (backup.is_complete) return refuse("a complete backup");
  if (!backup.damage.ok())
    return refuse(fmt::format("something that cannot be read ({})", backup.damage.message()));
  if (is_half_removed(backup)) return refuse("a backup that `expire-backups` has begun to remove");
  if (backup.is_marked_unfinished && !backup.is_damaged) return {};
  // Without any label nothing can be restored from it.
  const auto rests_on_it = [&](const CatalogEntry& other) { return other.plan.base == backup.plan.id; };
  if (backup.predates_unfinished_mark && std::ranges::none_of(neighbours, rests_on_it)) return {};
  return refuse("a backup that lacks a label or a plan, and is not known to be unfinished");
}

Status check_may_expire_among(const std::vector<CatalogEntry>& backups) {
  const auto unreadable = std::ranges::find_if(backups, &CatalogEntry::is_unreadable);
  if (unreadable == backups.end()) return {};
  return error(
      unreadable->damage.code(),
      "{}. That may be a backup which needs the others, so nothing is removed. Make {} readable, or move "
      "it out of the directory",
      unreadable->damage.message(), unreadable->name);
}

std::vector<BackupFate> decide_fates(const std::vector<CatalogEntry>& backups, const ExpiryPolicy& policy,
                                     io::WallTime now, const SoundnessByName& findings) {
  CHECK_OK(check_may_expire_among(backups));  // RT3.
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
      fates[index] = is_wanted ? BackupFate::linked : BackupFate::linked_and_old;
    } else if (is_half_removed(backup)) {
      continue;
    } else if (backup.is_damaged) {
      if (is_wanted) fates[index] = BackupFate::broken;
    } else if (is_wanted && backup.lacks_only_a_label) {
      // It does not count: its command may be about to take the other labels back.
      fates[index] = BackupFate::lacking_a_label;
    } else if (!backup.is_complete) {
      if (backup.is_marked_unfinished) fates[index] = BackupFate::unfinished;
    } else if (is_wanted && soundness == Soundness::sound && can_be_restored(backups, backup)) {
      fates[index] = BackupFate::kept;
    } else if (is_wanted) {
      // It does not count, or it could push out the last that works.
      fates[index] =
          soundness == Soundness::has_quarantined_page ? BackupFate::quarantined : BackupFate::broken;
    }
  }
  expire_overtaken(backups, now, fates);
  keep_bases(backups, fates);
  return fates;
}

Whereabouts find_whereabouts(const StoredRecord& record, const BackupsByDirectory& directories,
                             const std::set<CopyId>& forgotten) {
  CHECK(!record.is_starting_mark());
  bool is_gone = forgotten.contains(record.copy());
  if (const auto directory = directories.find(record.directory); directory != directories.end()) {
    const bool is_same_disk = directory->second.birth.value_or(record.birth) == record.birth;
    const auto proves_it = [&](const Tombstone& tombstone) {
      return tombstone.backup == record.backup &&
             record.ends_with(tombstone.directory ^ directory->second.path);
    };
    for (const CatalogEntry& backup : directory->second.backups) {
      if (backup.plan.id == record.backup) return Whereabouts::present;
      is_gone |= is_same_disk && !backup.is_link && std::ranges::any_of(backup.tombstones, proves_it);
    }
  }
  return is_gone ? Whereabouts::gone : Whereabouts::missing;
}

bool are_all_recorded_from(Lsn position, const std::vector<StoredRecord>& records) {
  bool is_claimed = false;
  bool is_denied = false;
  for (const BackupRecord& record : records) {
    if (record.is_starting_mark(MarkKind::operators)) return true;
    is_claimed |= record.is_starting_mark() && record.position <= position;
    is_denied |= record.is_starting_mark(MarkKind::after_old_log) && record.position > position;
  }
  return is_claimed && !is_denied;
}

Lsn oldest_needed_log(const std::vector<CatalogEntry>& backups, const std::vector<BackupFate>& fates,
                      ClusterId cluster, log::TimelineId history, const std::vector<LogNeed>& elsewhere) {
  constexpr log::TimelineId unknown{};
  const auto may_be_it = [&](log::TimelineId other) {
    return other == history || other == unknown || history == unknown;
  };
  Lsn needed = max_lsn;
  for (const LogNeed& need : elsewhere) {
    if (may_be_it(need.history)) needed = std::min(needed, need.from);
  }
  bool has_kept_backup = false;
  for (size_t index = 0; index < backups.size(); ++index) {
    const CatalogEntry& backup = backups[index];
    if (fates[index] == BackupFate::expired || fates[index] == BackupFate::linked_and_old) continue;
    if (backup.plan.cluster != cluster || !may_be_it(backup.point.history)) continue;
    has_kept_backup |= fates[index] == BackupFate::kept;
    needed = std::min(needed, backup.needs_log_from());
  }
  return has_kept_backup ? needed : no_lsn;
}

}  // namespace spillway::backup
