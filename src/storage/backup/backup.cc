#include "storage/backup/backup.h"

#include <fmt/chrono.h>

#include "storage/backup/archive_source.h"
#include "storage/backup/log_end.h"
#include "storage/feed/remote_source.h"
#include "storage/store/page_store.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration progress_interval = 1s;

// The log before `start` is of no use to a store that has no pages yet.
class LateSource final : public RedoSource {
 public:
  LateSource(RedoSource& source, Lsn start) : source_(source), start_(start) {}

  Status read(Lsn from, const ShardSet& wanted, RedoBatch& batch, io::Deadline deadline) override {
    return from < start_ ? Status(Code::not_found, "skipped") : source_.read(from, wanted, batch, deadline);
  }
  Lsn oldest() const override { return std::max(start_, source_.oldest()); }
  void report(const StoreReport& report, const SharedPlacement& placement) override {
    source_.report(report, placement);
  }
  bool admitted() const override { return false; }
  std::vector<io::Address> keepers() const override { return source_.keepers(); }

 private:
  RedoSource& source_;
  const Lsn start_;
};

StoreOptions store_options(ClusterId cluster, const Layout& layout, const std::string& directory) {
  // Nobody will restart it, so its checkpoint may lag as far as it likes.
  return {.cluster = cluster,
          .directory = directory,
          .self = {.role = StoreRole::backup},
          .log_limit_bytes = 1024 * TiB,
          .layout = layout};
}

void show_progress_of(const PageStore& store, const ShowProgress& show) {
  while (io::sleep_for(progress_interval).ok()) {
    const StoreFigures figures = store.figures();
    show(fmt::format("{} written, {} extents still to copy", format_size(figures.run_bytes),
                     figures.missing_extents));
  }
}

Result<Lsn> seed_store(io::Environment& environment, const BackupOptions& backup, const ShowProgress& show) {
  ASSIGN_OR_RETURN(const LogEnd end, find_end_of_log(environment, backup.cluster, backup.keepers));
  StoreOptions options = store_options(backup.cluster, backup.layout, backup.directory);
  options.self.address = {fmt::format("backup-{:x}", environment.random()), 1};
  RemoteSource keepers(environment, options, backup.keepers);
  LateSource source(keepers, end.durable);
  ASSIGN_OR_RETURN(const std::unique_ptr<PageStore> store, PageStore::open(environment, options, source));
  io::TaskGroup display(environment);
  display.spawn([&] { show_progress_of(*store, show); });
  return store->freeze(end.synced);
}

Result<Restored> roll_forward(io::Environment& environment, const RestoreOptions& restore,
                              const BackupLabel& label, const ShowProgress& show) {
  ArchiveSource source(environment.disk(), archive_directory_of(restore.source.archive, label.cluster),
                       label.cluster, restore.source.until);
  const StoreOptions options = store_options(label.cluster, label.layout, restore.store_directories.front());
  ASSIGN_OR_RETURN(const std::unique_ptr<PageStore> store, PageStore::open(environment, options, source));
  io::TaskGroup display(environment);
  display.spawn([&] { show_progress_of(*store, show); });
  ASSIGN_OR_RETURN(const ArchiveSource::End end, source.wait_for_end());
  ASSIGN_OR_RETURN(const Lsn position, store->freeze(end.position));
  return Restored{position, end.time.value_or(label.taken_at)};
}

// The new cluster starts as any does, with all pages on each keeper's node.
Status give_to_cluster(io::Environment& environment, const StoreOptions& options, ClusterId cluster) {
  ASSIGN_OR_RETURN(ManifestFiles files, ManifestFiles::open(environment, options));
  Manifest manifest = files.found();
  manifest.cluster = cluster;
  manifest.owner = {};
  manifest.placement = std::make_shared<Placement>();
  return files.write(std::move(manifest));
}

}  // namespace

Result<BackupLabel> take_backup(io::Environment& environment, const BackupOptions& options,
                                const ShowProgress& show) {
  io::Disk& disk = environment.disk();
  RETURN_IF_ERROR(disk.create_directories(options.directory));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.list(options.directory));
  if (!names.empty()) {
    return error(Code::already_exists, "{} is not empty, so it is left alone", options.directory);
  }

  BackupLabel label{.cluster = options.cluster, .layout = options.layout};
  ASSIGN_OR_RETURN(label.position, seed_store(environment, options, show));
  label.taken_at = io::wall_time();
  ASSIGN_OR_RETURN(label.sums, sum_store(disk, options.directory, show));
  RETURN_IF_ERROR(label.save(disk, options.directory));
  return label;
}

Result<Restored> restore_pages(io::Environment& environment, const RestoreOptions& options,
                               const ShowProgress& show) {
  io::Disk& disk = environment.disk();
  ASSIGN_OR_RETURN(const BackupLabel label, BackupLabel::load(disk, options.source.backup));
  if (options.source.until < label.taken_at) {
    return error(Code::invalid_argument, "the backup ended at {}, after that time; restore an older one",
                 format_time(label.taken_at));
  }
  if (options.new_cluster == label.cluster) {
    return error(Code::invalid_argument,
                 "a restored cluster needs a new id, or the old one's nodes would be taken for its own");
  }
  const std::string& first = options.store_directories.front();
  ASSIGN_OR_RETURN(const StoreSums sums, copy_store(disk, options.source.backup, first, show));
  if (sums != label.sums) {
    return error(Code::corrupt, "the backup in {} is damaged: it fails its checksums", options.source.backup);
  }

  Restored restored{label.position, label.taken_at};
  if (!options.source.archive.empty()) {
    ASSIGN_OR_RETURN(restored, roll_forward(environment, options, label, show));
  }
  RETURN_IF_ERROR(
      give_to_cluster(environment, store_options(label.cluster, label.layout, first), options.new_cluster));
  for (const std::string& directory : std::span(options.store_directories).subspan(1)) {
    RETURN_IF_ERROR(copy_store(disk, first, directory, show).status());
  }
  return restored;
}

std::string format_time(io::WallTime time) {
  const auto milliseconds = std::chrono::floor<std::chrono::milliseconds>(time.time_since_epoch()).count();
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z", fmt::gmtime(milliseconds / 1000), milliseconds % 1000);
}

}  // namespace spillway::storage
