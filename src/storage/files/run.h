// A Run is what one flush wrote for one extent: at most one fragment for each page, in the order of
// pages, and then an index, which is also kept in memory. It never changes, so any worker may read it.
//   U1. A fragment lies inside one block, so it takes one disk read.
//   U2. Every checksum covers the run's random id, and a fragment's also its slot. What a lost or
//       misplaced write leaves behind is therefore found to be damaged, never mistaken for the page.
//   U3. Its blocks are not used again while anyone holds it: a reader, an extent or a manifest.
#pragma once

#include <memory>
#include <vector>

#include "storage/files/block_file.h"
#include "storage/files/fragment.h"
#include "storage/placement/layout.h"

namespace spillway::storage {

// The version of each page of an extent; no_lsn where there is no page.
using Versions = std::vector<Lsn>;

// What a manifest says about a run.
struct RunDescriptor {
  uint64_t id = 0;
  uint32_t index_offset = 0;
  uint32_t index_size = 0;
  std::vector<BlockId> blocks;
};

class Run {
 public:
  // Where a checksum and the fragment after it lie. Offsets count through the run's blocks.
  struct Place {
    uint32_t offset : 31;
    uint32_t is_image : 1;
    uint16_t size;
    uint16_t slot;
  };
  static_assert(sizeof(Place) == 8 && Plain<Place>);

  // A run's index also holds the versions of all pages of the extent, as of that run.
  struct WithVersions {
    std::shared_ptr<const Run> run;
    Versions versions;
  };

  // Fails as corrupt if the index is damaged.
  static Result<WithVersions> load(BlockFile& file, const RunDescriptor& descriptor, const Layout& layout);

  Run(RunDescriptor descriptor, BlockFile::Lease lease, std::vector<Place> places)
      : descriptor_(std::move(descriptor)), lease_(std::move(lease)), places_(std::move(places)) {}

  const Place* find(Slot slot) const;
  uint64_t file_offset(uint32_t offset) const;
  // Checks the bytes that were read from `place`.
  Result<Fragment> unwrap(const Place& place, Bytes stored) const;
  // Whether the index on disk, which only the next start will need, is still intact.
  Status check_index() const { return read_index().status(); }

  const RunDescriptor& descriptor() const { return descriptor_; }
  uint64_t disk_bytes() const { return descriptor_.blocks.size() * lease_.file().block_bytes(); }
  // The fragments lie before this offset.
  uint32_t content_bytes() const { return descriptor_.index_offset; }

  static constexpr Slot index_slot = UINT32_MAX;
  static uint32_t checksum(uint64_t run_id, Slot slot, Bytes body);

 private:
  Status damaged_index() const;
  Result<std::string> read_index() const;
  Result<Versions> load_index(const Layout& layout);
  bool holds(uint64_t offset, uint64_t size) const;

  const RunDescriptor descriptor_;
  const BlockFile::Lease lease_;
  std::vector<Place> places_;
};

// Oldest first.
using Runs = std::vector<std::shared_ptr<const Run>>;

// The whole sectors that direct I/O must read to get at some bytes of the file.
class Sectors {
 public:
  Sectors(uint64_t offset, size_t size);

  io::ReadRequest request() { return {first_, buffer_.span()}; }
  bool contains(uint64_t offset, size_t size) const {
    return first_ <= offset && offset + size <= first_ + buffer_.size();
  }
  Bytes at(uint64_t offset, size_t size) const { return buffer_.bytes().substr(offset - first_, size); }

 private:
  uint64_t first_;
  io::AlignedBuffer buffer_;
};

}  // namespace spillway::storage
