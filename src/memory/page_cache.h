// PageCache is a memory node's memory: a fixed number of slots, each with one page. It is not
// thread-safe.
//   C1. It touches a slot only when it first needs it, or 8 MiB sooner. A slot is 4% larger than its page.
//   C2. When it is full, a new page takes the slot of one that has not been used lately. Pages that were
//       created and never used again go first (probation.h).
//   C3. The memory of empty slots goes back to the system, but for a few that are kept for reuse.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "base/lazy_memory.h"
#include "memory/checked_page.h"
#include "memory/probation.h"

namespace spillway::memory {

class PageCache {
 public:
  explicit PageCache(size_t capacity_pages);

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
  struct Slot {
    PageId owner;
    CheckedPage page;
  };

  Slot& slot(size_t index) const { return reinterpret_cast<Slot*>(memory_.data())[index]; }
  size_t index_of(const Slot& taken) const { return &taken - &slot(0); }
  Slot& insert(PageId id);
  Slot& take_slot();

  const size_t capacity_;
  LazyMemory memory_;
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
