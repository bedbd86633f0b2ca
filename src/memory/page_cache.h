// PageCache is a memory node's memory: a fixed number of slots, each with one page. It is not
// thread-safe.
//   C1. It touches a slot only when it first needs it, or 8 MiB sooner. A slot is 4% larger than its page.
//   C2. When it is full, a new page takes the slot of one that has not been used lately. Pages that were
//       created and never used again go first (probation.h).
//   C3. The memory of empty slots goes back to the system, but for a few that are kept for reuse.
//   C4. It goes on with the pages that an earlier PageCache left in its segment, but for the one that was in
//       hand. They are as little trusted as any: each block is checked when it is used (B1 in checked_page.h).
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "memory/checked_page.h"
#include "memory/probation.h"
#include "memory/segment.h"
#include "memory/segment_layout.h"

namespace spillway::memory {

class PageCache {
 public:
  // Without a segment it makes a private one. SegmentLayout has the size.
  explicit PageCache(size_t capacity_pages, std::shared_ptr<Segment> segment = nullptr);

  // C4. It lives while a page is changed, and until a copy that has turned out damaged has been erased. A kill
  // could otherwise leave fitting checksums on a bad copy.
  class InHand {
   public:
    InHand(PageCache& cache, PageId id) : header_(cache.header_) { set(SegmentLayout::owner_for(id)); }
    InHand(const InHand&) = delete;
    InHand& operator=(const InHand&) = delete;
    ~InHand() { set(SegmentLayout::no_owner); }

   private:
    // Whatever this thread has stored when it is killed stays, so only the compiler could reorder it.
    void set(uint64_t owner) {
      std::atomic_signal_fence(std::memory_order_seq_cst);
      header_.page_in_hand = owner;
      std::atomic_signal_fence(std::memory_order_seq_cst);
    }

    SegmentHeader& header_;
  };

  Provenance& provenance() const { return header_.provenance; }

  // Null if absent. Finding a page counts as using it.
  CheckedPage* find(PageId id);
  CheckedPage* peek(PageId id);  // That does not.
  // The page's slot, or a new one whose content is for the caller to fill.
  CheckedPage& find_or_insert(PageId id);
  // The same for a page that the primary has just made, and that has thus yet to show that it is hot.
  CheckedPage& find_or_create(PageId id);
  void erase(PageId id);
  void clear();
  // Visits the pages in the slots from `first` on, of which it looks at `count`. That is no use of them.
  void visit_slots(size_t first, size_t count,
                   absl::FunctionRef<void(PageId, const CheckedPage&)> visit) const;

  // C3, for one slot: a system call. False if there was none to release.
  bool release_a_slot();

  // The next piece of the memory that new pages will soon need, and that nothing has touched. It may be
  // empty.
  std::span<char> take_memory_to_populate();

  // Two steps that hide the two cache misses of a later find(). The second gives the page, if any.
  void prefetch_index(PageId id) const { index_.prefetch(id); }
  const CheckedPage* prefetch_page(PageId id) const;

  size_t size() const { return index_.size(); }
  size_t capacity() const { return capacity_; }
  size_t touched_slots() const { return is_in_use_.size(); }
  uint64_t evictions() const { return evictions_; }

 private:
  using Slot = PageSlot;

  Slot& slot(size_t index) const { return slots_[index]; }
  size_t index_of(const Slot& taken) const { return &taken - slots_; }
  PageId owner_of(size_t index) const { return SegmentLayout::page_of(owners_[index]); }
  void format_segment();
  void adopt_pages();
  Slot& insert(PageId id);
  Slot& take_slot();

  const size_t capacity_;
  const SegmentLayout layout_;
  const std::shared_ptr<Segment> segment_;
  SegmentHeader& header_;
  uint64_t* const owners_;
  Slot* const slots_;
  absl::flat_hash_map<PageId, Slot*> index_;
  std::vector<bool> is_in_use_;        // Of each slot that has ever been touched.
  std::vector<bool> was_used_lately_;  // Likewise. In the slot it would cost each use another cache line.
  std::deque<Slot*> free_slots_;
  std::deque<Slot*> released_slots_;
  size_t populated_bytes_ = 0;
  size_t hand_ = 0;
  Probation probation_{capacity_};
  uint64_t evictions_ = 0;
};

}  // namespace spillway::memory
