// ScratchFile is a temporary file that is written from its start to its end, and that notices damage.
// One task at a time appends. Any number, on any workers, may read meanwhile.
//   SF1. A read gives the bytes that were appended at that position, or fails as corrupt. Each sector ends in
//        a checksum that also covers its number and the file's birth. So a write that the disk has lost is
//        noticed too, whether zeros, an earlier lap of the ring or another file show through.
//   SF2. No block is written before it is full, so a reader never meets one that is half new. Until then it
//        is in memory.
//   SF3. A ring keeps at least its last `ring_bytes`, counted from the end of the append that is under way.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "base/latch.h"
#include "io/disk.h"

namespace spillway::io {

class ScratchFile {
 public:
  static constexpr size_t block_bytes = 4096;
  // The least that is read. An old snapshot reads one small record at a time, millions of times.
  static constexpr size_t sector_bytes = 512;
  static constexpr size_t sectors_in_block = block_bytes / sector_bytes;
  static constexpr size_t sector_content_bytes = sector_bytes - sizeof(uint32_t);
  static constexpr size_t content_bytes = sectors_in_block * sector_content_bytes;  // Of a block.
  static constexpr uint64_t no_ring = uint64_t{1} << 62;

  // `file` is empty, as from Disk::open_temporary().
  explicit ScratchFile(std::unique_ptr<File> file, uint64_t ring_bytes = no_ring);

  // After an error, a part of the bytes may have been appended.
  Status append(Bytes bytes);
  Status read(uint64_t position, std::span<char> out) const;
  // Gives the blocks that lie wholly within this range back to the disk. It is for the task that appends, and
  // a ring must still hold the range. A read of them then fails as corrupt.
  Status discard(uint64_t from, uint64_t to);
  // All that has ever been appended.
  uint64_t size() const;

  static constexpr uint64_t disk_bytes_for(uint64_t size) {
    return size + size / sector_content_bytes * sizeof(uint32_t);
  }

 private:
  // How many blocks from this one on lie side by side and are moved at once.
  uint64_t longest_run_from(uint64_t block) const;
  uint64_t offset_of(uint64_t block) const { return block % ring_blocks_ * block_bytes; }
  uint32_t checksum_of(uint64_t sector, Bytes content) const;
  Status read_from_disk(uint64_t position, std::span<char> out) const;

  const std::unique_ptr<File> file_;
  const uint64_t ring_blocks_;
  const uint32_t birth_;  // A checksum of that time.

  mutable Latch latch_;  // Only append() changes what it guards, and may read that without it.
  std::atomic<uint64_t> full_blocks_ = 0;  // A read within these needs no latch.
  std::string last_block_;                 // SF2.
};

}  // namespace spillway::io
