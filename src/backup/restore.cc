#include "backup/restore.h"

#include <algorithm>

#include "backup/common/parallel.h"
#include "backup/first_placement.h"
#include "backup/rebuild/archive_damage.h"
#include "backup/repository/backup_records.h"
#include "backup/server/local_repository.h"
#include "base/checksum.h"
#include "io/random.h"
#include "storage/common/location.h"
#include "storage/store/store_loader.h"

namespace spillway::backup {
namespace {

// Time enough for a backup server to be restarted.
constexpr io::Duration patience_of_restore = std::chrono::minutes(1);
constexpr size_t shards_checked_at_once = 8;

struct LoadedStore {
  storage::ShardSet shards;
  std::unique_ptr<storage::StoreLoader> loader;
};

Result<std::optional<Destination>> open_archive(io::Environment& environment, const RestoreSource& source) {
  if (source.archive.empty()) return std::optional<Destination>();
  ASSIGN_OR_RETURN(Destination archive, open_destination(environment, source.archive, patience_of_restore));
  return std::optional(std::move(archive));
}

Status load_extent(const std::vector<LoadedStore>& stores, storage::ExtentId extent,
                   const std::vector<std::string>& images) {
  std::vector<storage::StoreLoader::Image> pages;
  for (storage::Slot slot = 0; slot < images.size(); ++slot) {
    if (!images[slot].empty()) pages.push_back({slot, images[slot]});
  }
  for (const LoadedStore& store : stores) {
    if (!pages.empty() && store.shards.contains(storage::shard_of(extent)))
      RETURN_IF_ERROR(store.loader->add_extent(extent, pages));
  }
  return {};
}

// Nodes that are restored one by one come to the same origin exactly if they have the same database, and
// agree on who holds which part of it. It is no name for the history: the first writer draws that.
log::TimelineId origin_of(ClusterId source, const RestorePoint& point, const storage::Placement& placement) {
  uint64_t digest = 0;
  for (const uint64_t part :
       {raw(source), raw(point.timeline), raw(point.position), uint64_t{crc32c(placement.encode())}})
    digest = io::Random(digest ^ part).next();
  return log::new_timeline(digest, /*has_gone_back=*/true);  // LI5. The slots of 0.3.0 name no history.
}

// Returns what one copy of each shard has.
Result<std::vector<ShardCheck>> check_every_copy(io::Environment& environment,
                                                 const std::vector<BackupPart>& parts,
                                                 const ShowProgress& show) {
  std::vector<std::pair<storage::Shard, const BackupPart*>> copies;
  for (storage::Shard shard = 0; shard < storage::shard_count; ++shard) {
    for (const BackupPart& part : parts) {
      if (part.label().plan.shards().contains(shard)) copies.emplace_back(shard, &part);
    }
  }
  std::vector<ShardCheck> checks(copies.size());
  ProgressMeter meter(show, "building pages", copies.size());
  RETURN_IF_ERROR(for_each_in_parallel(
      environment, copies.size(), shards_checked_at_once * parts.size(), [&](size_t index) -> Status {
        const auto [shard, part] = copies[index];
        ASSIGN_OR_RETURN(checks[index], part->repository->check_shard(part->chain.front().directory, shard));
        meter.add(1, checks[index].page_bytes);
        return {};
      }));
  std::vector<ShardCheck> shards(storage::shard_count);
  for (size_t index = 0; index < copies.size(); ++index) shards[copies[index].first] = checks[index];
  return shards;
}

}  // namespace

Result<RestorePoint> restore_pages(io::Environment& environment, const RestoreOptions& options,
                                   const ShowProgress& show) {
  ASSIGN_OR_RETURN(const Destination backup,
                   open_destination(environment, options.source.backup, patience_of_restore));
  ASSIGN_OR_RETURN(const std::optional<Destination> archive, open_archive(environment, options.source));
  ASSIGN_OR_RETURN(const OpenedBackup opened, open_backup(backup, backup.path));
  if (!opened.loss.ok()) show(fmt::format("restoring from the other copies: {}", opened.loss.message()));
  const std::vector<BackupPart>& parts = opened.parts;
  const BackupPlan& plan = parts.front().label().plan;
  if (options.new_cluster == plan.cluster) {
    return error(Code::invalid_argument,
                 "a restored cluster needs a new id, or the old one's nodes would be taken for its own");
  }

  std::vector<storage::StoreIdentity> identities;
  for (const RestoreOptions::Store& store : options.stores) identities.push_back(store.identity);
  ASSIGN_OR_RETURN(storage::Placement placement, make_first_placement(identities, plan.layout));
  RebuildOptions rebuild{
      .archive = archive ? &*archive : nullptr,
      .target = options.source.target,
      .redo_memory_bytes = options.redo_memory_bytes,
      .extents_at_once = environment.worker_count() + 2};  // Some are waiting for the disk.
  std::vector<LoadedStore> stores;
  for (const auto& [identity, directory] : options.stores) {
    if (directory.empty()) continue;
    const storage::StoreOptions store{
        .cluster = options.new_cluster, .directory = directory, .self = identity, .layout = plan.layout};
    ASSIGN_OR_RETURN(std::unique_ptr<storage::StoreLoader> loader,
                     storage::StoreLoader::create(environment, store));
    stores.push_back({placement.shards_of(identity), std::move(loader)});
    rebuild.shards = rebuild.shards | stores.back().shards;
    rebuild.temporary_directory = directory;
  }

  const auto load = [&](storage::ExtentId extent, const std::vector<std::string>& images) {
    return load_extent(stores, extent, images);
  };
  ASSIGN_OR_RETURN(RestorePoint point, rebuild_pages(environment, parts, rebuild, load, show));
  point.signed_head = parts.front().label().signed_head;
  point.is_of_separate_machines = parts.front().label().is_of_separate_machines();
  if (placement.is_spread()) placement.version = placement.restored_at = point.position;
  for (const LoadedStore& store : stores)
    RETURN_IF_ERROR(
        store.loader->finish(point.position, placement, origin_of(plan.cluster, point, placement)));  // RS1.
  return point;
}

Result<BackupCheck> check_backup(io::Environment& environment, const RestoreSource& source,
                                 const ShowProgress& show) {
  ASSIGN_OR_RETURN(const Destination backup,
                   open_destination(environment, source.backup, patience_of_restore));
  ASSIGN_OR_RETURN(const std::optional<Destination> archive, open_archive(environment, source));
  ASSIGN_OR_RETURN(const OpenedBackup opened, open_backup(backup, backup.path));
  const BackupLabel& label = opened.parts.front().label();

  BackupCheck check{.end_of_backup = {label.position, label.as_of()}, .loss = opened.loss};
  ASSIGN_OR_RETURN(const std::vector<ShardCheck> shards, check_every_copy(environment, opened.parts, show));
  for (const ShardCheck& shard : shards) {
    check.page_bytes += shard.page_bytes;
    check.quarantined_pages += shard.quarantined_pages;
  }
  for (const BackupPart& part : opened.parts) check.bases = std::max(check.bases, part.chain.size() - 1);
  if (!archive) return check;

  ASSIGN_OR_RETURN(ArchivedLog log, ArchivedLog::open(*archive, label.plan.cluster, label.point(), show,
                                                      source.target.until, source.target.timeline));
  const auto drop = [](const ExcerptsByShard&) { return Status(); };
  ASSIGN_OR_RETURN(const ArchiveEnd end,
                   read_archive(environment, log, label, source.target, {}, drop, show));
  ASSIGN_OR_RETURN(check.archive_damage, find_archive_damage(environment, log, label.position, end.read_until,
                                                             label.keepers.size(), show));
  check.end_of_archive = {end.read_until, end.time};
  return check;
}

Result<Soundness> find_soundness(io::Environment& environment, const Destination& where,
                                 const std::string& name, const ShowProgress& show) {
  const auto is_damage = [](const Status& status) {
    return is_unreadable(status) || status.is(Code::invalid_argument);
  };
  const Result<OpenedBackup> opened = open_backup(where, path_in(where.path, name));
  if (is_damage(opened.status())) return Soundness::damaged;
  RETURN_IF_ERROR(opened.status());

  std::vector<Soundness> shards(storage::shard_count, Soundness::damaged);
  ProgressMeter meter(show, "reading " + name, storage::shard_count);
  RETURN_IF_ERROR(for_each_in_parallel(
      environment, storage::shard_count, shards_checked_at_once * opened->parts.size(),
      [&](size_t index) -> Status {
        const auto shard = static_cast<storage::Shard>(index);
        // Each shard begins with another part, so that all servers share the work.
        for (size_t turn = 0; turn < opened->parts.size() && shards[shard] == Soundness::damaged; ++turn) {
          const BackupPart& part = opened->parts[(index + turn) % opened->parts.size()];
          if (!part.label().plan.shards().contains(shard)) continue;
          const Result<ShardCheck> check = part.repository->check_shard(part.chain.front().directory, shard);
          if (is_damage(check.status())) continue;
          RETURN_IF_ERROR(check.status());
          shards[shard] = check->quarantined_pages == 0 ? Soundness::sound : Soundness::has_quarantined_page;
          meter.add(1, check->page_bytes);
        }
        return {};
      }));
  return std::ranges::max(shards);
}

}  // namespace spillway::backup
