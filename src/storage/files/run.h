// A Run is what one flush wrote for one extent: at most one fragment for each page, in the order of pages,
// and then an index. Fragments are packed into frames, which are what is checksummed, indexed and read: an
// image has a frame to itself, and redo shares one of a few KiB. Once its index is in memory a run never
// changes, so any worker may read it. Beyond its first block, a frame is compressed if that saves enough.
//   U1. A frame lies inside one block, so a page takes one disk read from each run that has it.
//   U2. Every checksum covers the run's random id, and a frame's also its first slot. What a lost or
//       misplaced write leaves behind is therefore found to be damaged, never mistaken for the page.
//   U3. Its space is not used again while anyone holds it: a reader, an extent or a manifest.
//   U4. Every record keeps its LSN through all merges. Only an image forgets earlier versions of a page.
#pragma once

#include <memory>
#include <vector>

#include "storage/files/block_file.h"
#include "storage/files/fragment.h"
#include "storage/placement/layout.h"

namespace spillway::storage {

// What a run makes of one page.
struct PageVersion {
  Lsn version{};
  Slot slot = 0;
  bool is_free = false;
  bool is_quarantined = false;
};

// What the flusher knows of a run that it is about to write.
struct RunOrigin {
  static constexpr uint8_t folded = UINT8_MAX;

  // With the runs before it, it holds all changes to its extent before this position.
  Lsn until{};
  // How often its oldest redo has been merged, or `folded`.
  uint8_t level = 0;
};

// What a manifest says about a run.
struct RunDescriptor {
  uint64_t id = 0;
  RunOrigin origin;
  uint32_t index_offset = 0;
  uint32_t index_size = 0;
  Allocation allocation;
};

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

// Gives `out` the body of a frame in its compressed form. False if that would save too little.
bool compress_frame(Bytes body, std::string& out);

// Finds the fragments in a frame that has passed its checksum. It accepts any bytes.
class FrameReader {
 public:
  FrameReader(Slot first_slot, bool is_image, Bytes body)
      : in_(body), slot_(first_slot), is_image_(is_image) {}
  static Result<FrameReader> of_compressed(Slot first_slot, bool is_image, Bytes compressed_body);

  // Slots must rise from call to call. The fragment lasts as long as this reader and the frame.
  Result<Fragment> find(Slot slot);

 private:
  std::unique_ptr<char[]> expanded_;
  Decoder in_;
  Slot slot_;
  bool is_image_;
};

class Run {
 public:
  // Where a checksum and the frame after it lie. Offsets count through the run's allocation.
  struct Frame {
    uint32_t offset : 31;
    uint32_t is_image : 1;
    uint16_t size;
    uint16_t first_slot : 15;
    uint16_t is_compressed : 1;  // Never up to 0.4.0.
  };
  static_assert(sizeof(Frame) == 8 && Plain<Frame>);

  // The versions are in the order of slots. They are the extent's to keep.
  struct WithVersions {
    std::shared_ptr<Run> run;
    std::vector<PageVersion> versions;
  };

  // Takes the run's space, and reads nothing. Fails as corrupt if that space is not to be had.
  static Result<std::shared_ptr<Run>> claim(BlockFile& file, RunDescriptor descriptor);

  // The descriptor's allocation is ignored, since the lease has it.
  Run(const RunDescriptor& descriptor, BlockFile::Lease lease);

  static std::string encode_index(const std::vector<Frame>& frames, const std::vector<PageVersion>& versions);
  // Where the index lies, for the caller to read together with those of other runs.
  Sectors index_sectors() const { return {file_offset(index_offset_), index_size_}; }
  // These two fail as corrupt if the index is damaged. The first keeps it in memory.
  Result<std::vector<PageVersion>> load_index(const Sectors& sectors, const Layout& layout);
  Status check_index() const;
  void set_index(std::vector<Frame> frames, const std::vector<PageVersion>& versions);

  // Null if the run has nothing of that page.
  const Frame* find(Slot slot) const {
    return slot / 64 < has_page_.size() && (has_page_[slot / 64] >> slot % 64 & 1) != 0 ? frame_of(slot)
                                                                                        : nullptr;
  }
  uint64_t file_offset(uint32_t offset) const { return lease_.file_offset(offset); }
  // Checks the bytes that were read for `frame`.
  Result<FrameReader> unwrap(const Frame& frame, const Sectors& sectors) const;

  RunDescriptor descriptor() const { return {id_, origin_, index_offset_, index_size_, lease_.allocation()}; }
  const RunOrigin& origin() const { return origin_; }
  uint64_t disk_bytes() const { return lease_.size_bytes(); }
  // The frames lie before this offset.
  uint32_t content_bytes() const { return index_offset_; }
  uint64_t memory_bytes() const;

  static constexpr Slot index_slot = UINT32_MAX;
  static uint32_t checksum(uint64_t run_id, Slot slot, Bytes body);

 private:
  Status damaged_index() const;
  Result<Bytes> unwrap_index(const Sectors& sectors) const;
  const Frame* frame_of(Slot slot) const;
  bool holds(uint64_t offset, uint64_t size) const;

  const uint64_t id_;
  const RunOrigin origin_;
  const uint32_t index_offset_;
  const uint32_t index_size_;
  const BlockFile::Lease lease_;
  bool is_indexed_ = false;
  std::vector<Frame> frames_;
  std::vector<uint64_t> has_page_;  // A bit for each slot.
};

// Oldest first.
using Runs = std::vector<std::shared_ptr<Run>>;

}  // namespace spillway::storage
