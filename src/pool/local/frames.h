// Frames is the local cache's memory, and the policy that chooses what leaves it. Any thread may
// call it. journal/replacement.md says why it is as it is.
//   F1. A new page is on probation, and leaves when the clock hand next reaches it. It is protected
//       instead if it is an inner page, was used often meanwhile, or is soon missed again.
//   F2. The hand passes over protected pages while they fill no more than their share. So a scan,
//       or any other stream of pages that are used once, displaces none of them.
//       But they give way when the pages on probation cannot leave yet, for pins or for their redo.
//   F3. A use writes nothing to a page that is already hot, and there is no list and no lock.
//   F5. A page that was fetched for a scan stays until it has been read, for some laps of the hand. A scan
//       that gives way to payments would otherwise lose what it has read ahead, and miss page by page.
//       Such pages fill an eighth of the frames at most.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <vector>

#include "base/lazy_memory.h"
#include "base/metrics.h"
#include "base/page_reads.h"
#include "pool/local/directory.h"

namespace spillway::pool {

enum class Standing : uint8_t {
  free,
  taken,    // Being filled.
  unread,   // Fetched for a scan that has not come to it yet.
  passing,  // Not even its return would be news.
  on_probation,
  protected_,
};

// Where a page has come from, until some task has counted it as its read.
enum class Origin : uint8_t { counted, memory_node, storage };

// The bookkeeping takes one cache line before the page. That also keeps the headers of all pages
// from competing for the same few sets of the processor's caches.
struct Frame {
  static Frame& of(const page::Page& page) {
    return *reinterpret_cast<Frame*>(reinterpret_cast<uintptr_t>(&page) - offsetof(Frame, page));
  }

  bool is_hot() const { return heat.load(std::memory_order_relaxed) >= max_heat; }
  void warm() { heat.store(heat.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed); }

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
  // Guarded by the owner's latch: the version that its entry had when it came in.
  Lsn base_version;
  alignas(cache_line_bytes) page::Page page;
};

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

class Frames {
 public:
  // Empties the frame and calls vacate(), or returns false if it cannot now.
  using Evict = absl::FunctionRef<bool(Frame&)>;

  explicit Frames(size_t count);

  // Null once so many pages have refused to leave. Follow it with admit() or give_back().
  Frame* take(Evict evict, size_t most_refusals);
  void give_back(Frame& frame) {
    CHECK(frame.standing.load(std::memory_order_relaxed) == Standing::taken);
    frame.standing.store(Standing::free, std::memory_order_release);
  }
  // The same, and the next take() looks there first. The hand has just passed it, and a short search
  // would not come round to it again.
  void set_aside(Frame& frame);

  // Both under the latch of the frame's page.
  void admit(Frame& frame, Purpose purpose, bool is_second_miss);
  void vacate(Frame& frame);

  void note_read(Frame& frame) {
    if (frame.standing.load(std::memory_order_relaxed) == Standing::unread) [[unlikely]] {
      let_pass(frame);
    }
  }

  // Whether the page was used on probation a short while ago. May err either way.
  bool left_lately(PageId id) const {
    return ghosts_[ghost_index(id)].load(std::memory_order_relaxed) == ghost_mark(id);
  }
  void forget_departure(PageId id) {
    if (left_lately(id)) ghosts_[ghost_index(id)].store(0, std::memory_order_relaxed);
  }

  // How many frames the protected pages must leave to the others: from a quarter to three quarters.
  void set_probation(size_t frames);

  size_t count() const { return count_; }
  size_t protected_count() const { return protected_count_; }

 private:
  // Each worker moves the hand a stretch at a time, and then works through the stretch alone.
  struct alignas(cache_line_bytes) Stretch {
    std::atomic<size_t> next = 0;
    std::atomic<size_t> left = 0;
  };

  Frame* take_spare();
  Frame& advance_hand();
  void let_pass(Frame& frame);
  bool deserves_to_stay(Frame& frame, Standing standing, bool is_short_of_room);
  size_t ghost_index(PageId id) const { return (raw(id) * 0x9e3779b97f4a7c15 >> 32) * ghosts_.size() >> 32; }
  static uint32_t ghost_mark(PageId id) { return static_cast<uint32_t>(raw(id)) + 1; }

  const size_t count_;
  const size_t stretch_length_;
  std::atomic<size_t> protected_share_ = 0;
  LazyMemory memory_;
  // Pages that left probation lately, by the low bits of their ids. Newer ones overwrite older.
  std::vector<std::atomic<uint32_t>> ghosts_;

  alignas(cache_line_bytes) std::atomic<size_t> hand_ = 0;
  alignas(cache_line_bytes) std::atomic<size_t> protected_count_ = 0;
  alignas(cache_line_bytes) std::atomic<size_t> unread_count_ = 0;
  std::array<Stretch, 64> stretches_;
  alignas(cache_line_bytes) std::atomic<Frame*> spare_ = nullptr;
};

}  // namespace spillway::pool
