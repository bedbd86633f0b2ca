// A frame is the memory of one resident page, with one cache line of bookkeeping before it. That also keeps
// the headers of all pages from competing for the same few sets of the processor's caches.
//
// A small frame is only the beginning of this struct: it holds a slice, and lies with others in a slab
// (eviction/slabs.h). A slab is a whole frame that holds small ones in place of a page.
#pragma once

#include <atomic>

#include "base/page_reads.h"
#include "pool/local/directory.h"

namespace spillway::pool {

enum class Standing : uint8_t {
  free,
  taken,    // Being filled, or swept.
  unread,   // Fetched for a scan that has not come to it yet.
  passing,  // Not even its return would be news.
  on_probation,
  protected_,  // Not of a small frame: that has the protection of its slab.
  slab,
  protected_slab,
};

// Where a page has come from, until some task has counted it as its read.
enum class Origin : uint8_t { counted, memory_node, storage };

struct Frame {
  static constexpr size_t bookkeeping_bytes = cache_line_bytes;

  static Frame& of(const page::Page& page) {
    return *reinterpret_cast<Frame*>(reinterpret_cast<uintptr_t>(&page) - bookkeeping_bytes);
  }

  bool is_small() const { return small_bytes != 0; }
  // How much of `page` exists.
  size_t extent() const { return is_small() ? small_bytes - bookkeeping_bytes : page::page_bytes; }

  bool is_hot() const { return heat.load(std::memory_order_relaxed) >= max_heat; }
  // Under the owner's latch.
  bool has_only_been_scanned() const {
    return standing.load(std::memory_order_relaxed) == Standing::passing &&
           heat.load(std::memory_order_relaxed) == 0 && page.lsn() == base_version;
  }

  // A fetch that was begun ahead of time has no waiter, so it counts for the first task that uses the page.
  void count_use() {
    PageReads& reads = PageReads::current();
    if (origin.load(std::memory_order_relaxed) == Origin::counted) [[likely]] {
      ++reads.local_hits;
      return;
    }
    const Origin source = origin.exchange(Origin::counted, std::memory_order_relaxed);
    ++(source == Origin::memory_node ? reads.remote_reads
       : source == Origin::storage   ? reads.storage_reads
                                     : reads.local_hits);
  }

  static constexpr uint8_t max_heat = 7;

  std::atomic<PageId> owner;
  std::atomic<Standing> standing;
  std::atomic<uint8_t> heat;
  std::atomic<Origin> origin;
  std::atomic<uint8_t> laps_unread;
  // Guarded by the owner's latch: how often the page had been missed in quick succession before this miss.
  uint8_t earlier_misses;
  uint16_t small_bytes;  // With the bookkeeping. Zero for a whole frame.
  // Guarded by the owner's latch: the version that its entry had when it came in, and how many pages had come
  // in before.
  Lsn base_version;
  uint64_t arrival;
  // Of a slab.
  uint16_t filled_bytes;
  uint16_t lane;
  alignas(cache_line_bytes) page::Page page;
};

static_assert(offsetof(Frame, page) == Frame::bookkeeping_bytes);

// The version that the page's remote copy should have, or no_lsn if it should have none. The caller holds
// the entry's latch.
inline Lsn version_to_keep(const Entry& entry) {
  if (entry.residence.is_absent()) return entry.residence.version();
  if (!entry.residence.is_resident()) return no_lsn;
  const page::Page& page = *entry.residence.page();
  // If no format comes, the page is again what it was before the blank frame.
  if (page.kind() == page::Kind::blank) return Frame::of(page).base_version;
  return page.kind() == page::Kind::free ? no_lsn : page.lsn();
}

}  // namespace spillway::pool
