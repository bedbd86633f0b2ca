// RedoSpool takes redo in the order of the log, and gives it back extent by extent. What does not fit in
// memory goes to a temporary file, where it is written once and read once. So a restore can build each
// extent in one go, however many days of redo there are.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <string>
#include <vector>

#include "io/scratch_file.h"
#include "page/redo.h"
#include "storage/placement/layout.h"

namespace spillway::backup {

// Several of them are filled side by side, so each keeps to cache lines of its own.
class alignas(64) RedoSpool {
 public:
  RedoSpool(io::Disk& disk, std::string temporary_directory, uint64_t memory_bytes)
      : disk_(disk), directory_(std::move(temporary_directory)), memory_bytes_(memory_bytes) {}

  // One task adds all records, before any are replayed.
  Status add(storage::ExtentId extent, const page::Record& record);

  // Tasks on any worker may call these.
  std::vector<storage::ExtentId> extents() const;
  uint64_t bytes_of_extent(storage::ExtentId extent) const;
  Status replay(storage::ExtentId extent, absl::FunctionRef<Status(const page::Record&)> apply) const;

 private:
  struct Spill {
    uint64_t offset;
    uint32_t size;
  };

  struct ExtentRedo {
    std::vector<Spill> spills;  // Oldest first.
    std::string newest;
  };

  Status spill();

  io::Disk& disk_;
  const std::string directory_;
  const uint64_t memory_bytes_;
  absl::flat_hash_map<storage::ExtentId, ExtentRedo> redo_;
  uint64_t bytes_in_memory_ = 0;
  std::unique_ptr<io::ScratchFile> file_;
};

}  // namespace spillway::backup
