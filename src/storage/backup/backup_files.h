// A backup is the directory of a page store that has stopped at one position of the log, and a label.
// The label is written last, so a backup without one is incomplete. docs/backup.md describes it.
#pragma once

#include <array>
#include <functional>
#include <string>

#include "io/environment.h"
#include "storage/placement/layout.h"

namespace spillway::storage {

// Is told how far a long job has come, in a line for people.
using ShowProgress = std::function<void(const std::string& line)>;

struct FileSum {
  uint64_t size = 0;
  uint64_t checksum = 0;

  bool operator==(const FileSum&) const = default;
};
using StoreSums = std::array<FileSum, 3>;

struct BackupLabel {
  ClusterId cluster{};
  Layout layout;
  Lsn position{};
  io::WallTime taken_at;  // It has no later commit.
  StoreSums sums;

  uint64_t size_bytes() const;
  std::string encode() const;
  static Result<BackupLabel> decode(Bytes bytes);

  Status save(io::Disk& disk, const std::string& directory) const;
  static Result<BackupLabel> load(io::Disk& disk, const std::string& directory);
};

// Both read every byte of a stopped store's files. The copy is durable.
Result<StoreSums> sum_store(io::Disk& disk, const std::string& directory, const ShowProgress& show);
Result<StoreSums> copy_store(io::Disk& disk, const std::string& from, const std::string& to,
                             const ShowProgress& show);

}  // namespace spillway::storage
