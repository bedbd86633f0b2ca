// Workspace is the memory and the temporary files that sorts, groupings and hash tables share, so
// that no number of queries takes the primary over its limit (R7). Any thread may call it.
#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <string>
#include <string_view>

#include "io/disk.h"

namespace spillway::sql {

class Workspace {
 public:
  Workspace(io::Disk& disk, std::string directory, size_t operator_bytes, size_t total_bytes)
      : disk_(disk),
        directory_(std::move(directory)),
        operator_bytes_(operator_bytes),
        total_bytes_(total_bytes) {}

  std::unique_ptr<io::File> temporary_file();

 private:
  friend class MemoryGrant;

  io::Disk& disk_;
  const std::string directory_;
  const size_t operator_bytes_;
  const size_t total_bytes_;
  std::atomic<size_t> granted_bytes_ = 0;
};

// One operator's share. Its first few kilobytes are free, so small queries touch nothing shared.
class MemoryGrant {
 public:
  explicit MemoryGrant(Workspace& workspace) : workspace_(workspace) {}
  MemoryGrant(const MemoryGrant&) = delete;
  MemoryGrant& operator=(const MemoryGrant&) = delete;
  ~MemoryGrant() { release(); }

  // For an operator that can spill: false once it should.
  bool try_use(size_t bytes) { return use_within(bytes, workspace_.operator_bytes_); }
  // For one that cannot: it may have half of everything, and then fails with 53200.
  void use(size_t bytes, std::string_view purpose);
  void release();

 private:
  static constexpr size_t step_bytes = size_t{64} << 10;

  bool use_within(size_t bytes, size_t limit) {
    used_ += bytes;
    return used_ <= granted_ + step_bytes || extend(limit);
  }
  bool extend(size_t limit);

  Workspace& workspace_;
  size_t used_ = 0;
  size_t granted_ = 0;
};

}  // namespace spillway::sql
