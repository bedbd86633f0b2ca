// The page directory: 16 bytes for every page, in a flat array indexed by page id.
//   D1. An entry never moves and is never reused, so a pointer to it needs no revalidation. That is
//       why a page's latch and pins live here and not in its frame.
//   D2. While a page is not resident, its entry holds the page's exact version, or says that the
//       version has yet to be learned from storage (R8). While it is resident, the page holds it.
//   D3. `holder` is a hint. If it is wrong, a fetch comes back empty or fails its check.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "base/check.h"
#include "base/ids.h"
#include "base/lazy_memory.h"
#include "base/units.h"
#include "memory/holder.h"
#include "page/page.h"
#include "pool/local/page_latch.h"

namespace spillway::pool {

// Why a page is being fetched, from the most pressing reason to the least.
enum class Purpose : uint8_t { demand, scan, refill };

// Where a page is, and whether it is being fetched, in one word.
class Residence {
 public:
  bool is_unknown() const { return place_ == Place::unknown; }
  bool is_absent() const { return place_ == Place::absent; }
  bool is_resident() const { return place_ == Place::resident; }
  Lsn version() const {
    CHECK(!is_resident());
    return Lsn{value_};
  }
  page::Page* page() const {
    CHECK(is_resident());
    return reinterpret_cast<page::Page*>(value_);
  }

  void set_absent(Lsn version) {
    CHECK(raw(version) >> value_bits == 0);
    place_ = Place::absent;
    value_ = raw(version);
  }
  void set_resident(page::Page& page) {
    place_ = Place::resident;
    value_ = reinterpret_cast<uintptr_t>(&page);
  }

  bool is_being_fetched() const { return is_being_fetched_; }
  Purpose purpose() const { return purpose_; }
  void begin_fetch(Purpose purpose) {
    is_being_fetched_ = true;
    is_storage_asked_ = false;
    purpose_ = purpose;
  }
  void end_fetch() { is_being_fetched_ = is_storage_asked_ = false; }

  bool is_storage_asked() const { return is_storage_asked_; }
  void set_storage_asked() {
    CHECK(is_being_fetched_);
    is_storage_asked_ = true;
  }

 private:
  enum class Place : uint8_t { unknown, absent, resident };
  static constexpr int value_bits = 58;  // Nine years of log at 1 GB/s.

  uint64_t value_ : value_bits;
  Place place_ : 2;
  Purpose purpose_ : 2;
  bool is_being_fetched_ : 1;
  bool is_storage_asked_ : 1;
};

// A resident page may also be a slice, or blank: created, and not formatted yet.
inline bool is_whole(const page::Page& page) { return page.kind() != page::Kind::blank && !page.is_slice(); }

// All zeros is the entry of a page about which nothing is known.
struct Entry {
  Residence residence;  // Guarded by `latch`, as is the content of a resident page.
  PageLatch latch;
  std::atomic<uint16_t> pins;
  std::atomic<memory::Holder> holder;
};

static_assert(sizeof(Entry) == 16);

// Any thread may call it. It takes memory only for the stretches of ids that are in use.
class Directory {
 public:
  static constexpr uint64_t max_pages = uint64_t{1} << 32;  // 64 TiB.

  Entry& operator[](PageId id) {
    CHECK(raw(id) < max_pages);
    Entry* chunk = chunks_[raw(id) / entries_per_chunk].load(std::memory_order_acquire);
    if (chunk == nullptr) [[unlikely]] {
      chunk = add_chunk(raw(id) / entries_per_chunk);
    }
    return chunk[raw(id) % entries_per_chunk];
  }

  size_t memory_bytes() const;

 private:
  static constexpr size_t chunk_bytes = 2 * MiB;  // One huge page.
  static constexpr size_t entries_per_chunk = chunk_bytes / sizeof(Entry);

  Entry* add_chunk(size_t index);

  std::vector<std::atomic<Entry*>> chunks_{max_pages / entries_per_chunk};
  mutable std::mutex growth_mutex_;
  std::vector<std::unique_ptr<LazyMemory>> mappings_;
};

}  // namespace spillway::pool
