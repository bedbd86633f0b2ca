// RedoBuffer holds the changes to one extent that are in no run yet. Records go to the end of one
// stream in order of arrival, each linked to the one before it for the same page. A page that
// changes often is kept as an image instead, and changed in place.
// It belongs to the store's worker; once frozen it no longer changes, and any worker may read it.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "io/tasks/clock.h"
#include "storage/extents/page_history.h"
#include "storage/placement/layout.h"

namespace spillway::storage {

class RedoBuffer {
 public:
  // All its changes come after `since`. It counts its memory in `total_bytes` while it lives.
  RedoBuffer(const Layout& layout, Lsn since, uint64_t& total_bytes);
  RedoBuffer(const RedoBuffer&) = delete;
  ~RedoBuffer() { total_bytes_ -= memory_bytes_; }

  // `version` is that of the page before the record.
  void add(Slot slot, const page::Record& record, Lsn version);
  // Stands for all that it holds of the page, and all before.
  void set_image(Slot slot, std::unique_ptr<page::Page> image);
  void forget(Slot slot);

  void collect(Slot slot, PageHistory& history) const;
  // Before collecting every page: reading the stream in order is far cheaper than missing on each link.
  void prefetch_all() const;
  size_t chain_bytes(Slot slot) const { return chains_[slot].bytes; }
  bool has_image(Slot slot) const { return chains_[slot].kind == FragmentKind::image; }

  Lsn since() const { return since_; }
  io::Instant created() const { return created_; }
  uint64_t memory_bytes() const { return memory_bytes_; }

 private:
  static constexpr size_t chunk_bytes = 16 * KiB;
  using Chunk = std::array<char, chunk_bytes>;

  // Follows each record in the stream.
  struct Link {
    uint32_t previous;  // The offset of the link of the page's record before this one.
    uint32_t size;
  };
  struct Chain {
    uint32_t last = 0;  // The offset of the last link, or the index of the image.
    uint32_t bytes = 0;
    FragmentKind kind = FragmentKind::redo;
  };

  void append(Bytes bytes);
  void copy_out(size_t offset, size_t size, char* to) const;
  void count(int64_t bytes);

  const Lsn since_;
  const io::Instant created_ = io::now();
  uint64_t& total_bytes_;
  uint64_t memory_bytes_ = 0;
  std::vector<Chain> chains_;
  std::vector<std::unique_ptr<Chunk>> chunks_;
  uint32_t stream_bytes_ = 0;
  std::vector<std::unique_ptr<page::Page>> images_;
};

}  // namespace spillway::storage
