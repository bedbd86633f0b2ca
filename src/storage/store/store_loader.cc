#include "storage/store/store_loader.h"

#include <limits>
#include <mutex>

#include "storage/files/run_writer.h"

namespace spillway::storage {

Result<std::unique_ptr<StoreLoader>> StoreLoader::create(io::Environment& environment,
                                                         const StoreOptions& options) {
  RETURN_IF_ERROR(environment.disk().create_directories(options.directory));
  ASSIGN_OR_RETURN(auto file, BlockFile::open(environment, options.directory, options.layout.block_bytes));
  return std::unique_ptr<StoreLoader>(new StoreLoader(environment, options, std::move(file)));
}

Status StoreLoader::add_extent(ExtentId id, std::span<const Image> images) {
  Pacer unpaced(std::numeric_limits<double>::infinity());  // No commit waits for this disk yet.
  RunWriter writer(*file_, unpaced, environment_.random());
  for (const Image& image : images)
    RETURN_IF_ERROR(writer.add(image.slot, {FragmentKind::image, image.bytes}));
  ASSIGN_OR_RETURN(Run::WithVersions written, writer.finish({}));
  written.run->set_index({}, {});  // Nothing is read here, and all indexes together would take gigabytes.
  const std::lock_guard lock(latch_);
  extents_.push_back({.id = id, .runs = {written.run->descriptor()}});
  runs_.push_back(std::move(written.run));
  return {};
}

Status StoreLoader::finish(Lsn position, const Placement& placement, log::TimelineId origin) {
  RETURN_IF_ERROR(file_->sync());
  ASSIGN_OR_RETURN(ManifestFiles manifests, ManifestFiles::open(environment_, options_));
  RETURN_IF_ERROR(manifests
                      .write({.cluster = options_.cluster,
                              .layout = options_.layout,
                              .owner = options_.self,
                              .replay_from = position,
                              .placement = std::make_shared<const Placement>(placement),
                              .listed = placement.shards_of(options_.self),
                              .sound = placement.shards_of(options_.self),
                              .point = {.timeline = origin, .position = position},
                              .extents = std::move(extents_)})
                      .status());
  return environment_.disk().sync_directory(options_.directory);
}

}  // namespace spillway::storage
