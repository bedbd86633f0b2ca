// RedoBuffer holds the changes to one extent that are in no run yet. Records go to the end of one stream
// in order of arrival. In a large store a buffer has only some 10 KiB, so it starts with no index, and a
// page's records are found by reading through it. Once an index is small beside the stream, each record is
// linked to the one before it for the same page. A page that changes often is kept as an image instead.
// It belongs to the store's worker; once frozen it no longer changes, and any worker may read it.
#pragma once

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "base/latch.h"
#include "base/preload.h"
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
  void set_image(Slot slot, const page::Page& page);
  void forget(Slot slot);
  // Before collecting every page, which would otherwise read through the stream once for each.
  void build_index();
  // Records stay in the stream when an image or a format has replaced them. The copy is without them.
  bool is_worth_compacting() const;
  std::shared_ptr<RedoBuffer> compacted() const;

  void collect(Slot slot, PageHistory& history) const;
  class Reader;
  // Before add(): first the buffer itself, and then where it will write.
  void prefetch() const {
    __builtin_prefetch(&layout_);
    __builtin_prefetch(&chunks_);
    __builtin_prefetch(&hot_pages_);
  }
  void prefetch_end(Slot slot) const {
    if (!chains_.empty()) __builtin_prefetch(&chains_[slot]);
    preload(end_, std::min(room_bytes(), 4 * cache_line_bytes));
  }
  // These two know nothing while there is no index.
  size_t chain_bytes(Slot slot) const { return chains_.empty() ? 0 : chains_[slot].bytes; }
  bool has_image(Slot slot) const { return !chains_.empty() && chains_[slot].kind == FragmentKind::image; }

  Lsn since() const { return since_; }
  io::Instant created() const { return created_; }
  uint64_t memory_bytes() const { return memory_bytes_; }

 private:
  // On average half of one is wasted for each extent that has changed.
  static constexpr size_t chunk_bytes = 1 * KiB;

  // Goes before each record in the stream.
  struct Link {
    uint32_t previous;  // The offset of the link of the page's record before this one.
    uint32_t slot : 14;
    uint32_t size : 17;
    uint32_t replaces_page : 1;
  };
  struct Chain {
    uint32_t last = 0;  // The offset of the last link, or the index of the hot page.
    uint32_t bytes = 0;
    FragmentKind kind = FragmentKind::redo;
  };
  // Its redo is applied a few KiB at a time. A record that is applied in place and fails leaves no page.
  struct HotPage {
    std::string image;
    std::string redo;

    size_t memory_bytes() const { return image.capacity() + redo.capacity(); }
  };

  void put_hot_page(Slot slot, HotPage hot);
  void add_to_hot_page(HotPage& hot, const page::Record& record, Lsn version);
  void extend(Chain& chain, Link& link, uint32_t offset);
  void collect_without_index(Slot slot, PageHistory& history) const;
  Link link_at(size_t offset) const;
  // In the last block.
  size_t room_bytes() const { return chunks_.size() * chunk_bytes - stream_bytes_; }
  char* place_of(size_t offset) const { return chunks_[offset / chunk_bytes] + offset % chunk_bytes; }
  void add_block();
  void append(Bytes bytes);
  void copy_in(size_t offset, Bytes bytes);
  void copy_out(size_t offset, size_t size, char* to) const;
  void count(int64_t bytes);

  const Layout layout_;
  const Lsn since_;
  io::Instant created_ = io::now();
  uint64_t& total_bytes_;
  uint64_t memory_bytes_ = 0;
  uint32_t stream_bytes_ = 0;
  uint32_t replaced_bytes_ = 0;
  char* end_ = nullptr;  // Of the stream, in the last block.
  std::vector<char*> chunks_;
  std::vector<Chain> chains_;  // The index: one for each page, or none.
  std::vector<HotPage> hot_pages_;
  std::vector<std::unique_ptr<char[]>> blocks_;  // Of one chunk each at first, and later of more.
};

// Collects page after page, in ascending order, from a buffer that is frozen. Each link of a chain is a cache
// miss that tells where the next is, so it copies many chains in step.
class RedoBuffer::Reader {
 public:
  explicit Reader(const RedoBuffer& buffer) : buffer_(buffer) {}

  void collect(Slot slot, PageHistory& history);

 private:
  static constexpr size_t chains_copied_together = 32;

  void copy_chains(Slot first);

  const RedoBuffer& buffer_;
  Slot first_ = 0;
  std::vector<size_t> starts_;  // In `chains_`, of each page from the first on.
  std::string chains_;
};

}  // namespace spillway::storage
