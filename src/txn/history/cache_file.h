// Temporary files for what readers have worked out from the history, and could work out again.
// Any thread may call a CacheSpace; one task writes a CacheFile, and any may read what that has appended.
//   CF1. Together the files take at most an eighth of the disk that would be free without them.
//   CF2. An append fails rather than wait long for the disk.
#pragma once

#include <atomic>
#include <optional>
#include <string>

#include "io/scratch_file.h"

namespace spillway::txn {

class CacheSpace {
 public:
  CacheSpace(io::Disk& disk, std::string directory) : disk_(disk), directory_(std::move(directory)) {}

 private:
  friend class CacheFile;

  io::Disk& disk_;
  const std::string directory_;
  std::atomic<uint64_t> used_bytes_ = 0;
};

class CacheFile {
 public:
  explicit CacheFile(CacheSpace& space) : space_(space) {}
  CacheFile(const CacheFile&) = delete;
  CacheFile& operator=(const CacheFile&) = delete;
  ~CacheFile() { clear(); }

  // Returns where the bytes now are. Fails as disk_full once the files have their share.
  Result<uint64_t> append(Bytes bytes);
  Status read(uint64_t offset, std::span<char> buffer) { return file_->read(offset, buffer); }
  void clear();

 private:
  CacheSpace& space_;
  std::optional<io::ScratchFile> file_;
  uint64_t taken_bytes_ = 0;
};

}  // namespace spillway::txn
