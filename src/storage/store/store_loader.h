// StoreLoader makes the directory of a page store out of page images, as a restore needs. Each page is
// written once, and no redo is buffered or flushed.
//   SL1. The directory is a store only after finish() has succeeded, and then all of it is durable.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "storage/common/store_options.h"
#include "storage/files/manifest.h"

namespace spillway::storage {

class StoreLoader {
 public:
  struct Image {
    Slot slot;
    Bytes bytes;
  };

  // The store's directory is missing or empty.
  static Result<std::unique_ptr<StoreLoader>> create(io::Environment& environment,
                                                     const StoreOptions& options);

  // Once for each extent that has pages, which come in the order of their slots. Tasks on any worker may
  // call it, several at a time.
  Status add_extent(ExtentId id, std::span<const Image> images);

  // The store then holds all of its shards of `placement`, with every change before `position`.
  // `origin` names all that.
  Status finish(Lsn position, const Placement& placement, log::TimelineId origin = {});

 private:
  StoreLoader(io::Environment& environment, StoreOptions options, std::unique_ptr<BlockFile> file)
      : environment_(environment), options_(std::move(options)), file_(std::move(file)) {}

  io::Environment& environment_;
  const StoreOptions options_;
  const std::unique_ptr<BlockFile> file_;

  Latch latch_;
  std::vector<Manifest::Extent> extents_;
  std::vector<std::shared_ptr<const Run>> runs_;  // They own their blocks.
};

}  // namespace spillway::storage
