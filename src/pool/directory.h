// The page directory: 16 bytes for every page, in a flat array indexed by page id.
//   D1. An entry never moves and is never reused, so a pointer to it needs no revalidation. That is
//       why a page's latch and pins live here and not in its frame.
//   D2. While a page is not resident, its entry holds the page's exact version, or says that the
//       version has yet to be learned from storage (R8). While it is resident, the page holds it.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "base/check.h"
#include "base/ids.h"
#include "base/latch.h"
#include "memory/holder.h"
#include "memory/lazy_memory.h"
#include "page/page.h"

namespace spillway::pool {

// Where a page is, in one word.
class Residence {
 public:
  enum class State : uint8_t { unknown, absent, loading, resident };
  enum Flag : uint8_t {
    once = 4,           // Only a scan has asked for it.
    storage_asked = 8,  // Storage has been asked for it, or soon will be.
  };

  static Residence absent(Lsn version) { return Residence(raw(version) << tag_bits | raw(State::absent)); }
  static Residence loading(Lsn version) { return Residence(raw(version) << tag_bits | raw(State::loading)); }
  static Residence resident(page::Page* page) {
    return Residence(reinterpret_cast<uintptr_t>(page) << tag_bits | raw(State::resident));
  }

  Residence() = default;

  State state() const { return State{static_cast<uint8_t>(word_ & 3)}; }
  bool is(State wanted) const { return state() == wanted; }
  Lsn version() const { return Lsn{word_ >> tag_bits}; }  // If absent or loading.
  page::Page* page() const { return reinterpret_cast<page::Page*>(word_ >> tag_bits); }  // If resident.

  bool has(Flag flag) const { return (word_ & flag) != 0; }
  void set(Flag flag) { word_ |= flag; }

 private:
  static constexpr int tag_bits = 5;

  explicit Residence(uint64_t word) : word_(word) {}

  uint64_t word_;
};

// All zeros is the entry of a page about which nothing is known.
struct Entry {
  Residence residence;  // Guarded by `latch`, as is the content of a resident page.
  Latch latch;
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
    if (chunk == nullptr) [[unlikely]]
      chunk = add_chunk(raw(id) / entries_per_chunk);
    return chunk[raw(id) % entries_per_chunk];
  }

  size_t memory_bytes() const;

 private:
  static constexpr size_t chunk_bytes = size_t{2} << 20;  // One huge page.
  static constexpr size_t entries_per_chunk = chunk_bytes / sizeof(Entry);

  Entry* add_chunk(size_t index);

  std::vector<std::atomic<Entry*>> chunks_{max_pages / entries_per_chunk};
  mutable std::mutex growth_mutex_;
  std::vector<std::unique_ptr<memory::LazyMemory>> mappings_;
};

}  // namespace spillway::pool
