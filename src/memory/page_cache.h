// PageCache is a memory node's memory: a fixed number of slots, each with one whole page or with
// several compressed leaves. It is not thread-safe.
//   C1. It touches a slot only when it first needs it, or 8 MiB sooner. A slot is 4% larger than its page.
//   C2. When it is nearly full, it compresses leaves. It gives a page up only when no slot is free
//       (replacement_policy.h says which). Until then nothing is compressed.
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

#include "memory/cell_store.h"
#include "memory/checked_page.h"
#include "memory/compressed_leaf.h"
#include "memory/replacement_policy.h"
#include "memory/segment.h"
#include "memory/segment_layout.h"

namespace spillway::memory {

// The second is for tests in which a node must hold a known number of pages.
enum class Compression : bool { when_full, never };

class PageCache {
 public:
  // Without a segment it makes a private one. SegmentLayout has the size.
  explicit PageCache(size_t capacity_pages, std::shared_ptr<Segment> segment = nullptr,
                     Compression compression = Compression::when_full);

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

  // Null if it is absent or compressed. Finding a page counts as using it.
  CheckedPage* find(PageId id);
  CheckedPage* peek(PageId id);  // That does not.
  // The same for a compressed leaf. They give a copy, which lasts until the cache is next changed or asked for one.
  CompressedLeaf* find_compressed(PageId id);
  CompressedLeaf* peek_compressed(PageId id);
  // Puts that copy back after a change. It may turn out that the page has to go instead.
  void store_changed(PageId id);
  // Before a use of a leaf that may be compressed. Null unless it has now been made whole.
  CheckedPage* expand_if_hot(PageId id, bool is_fetch);
  bool holds(PageId id) const { return index_.contains(id) || cells_by_page_.contains(id); }

  // The page's slot, or a new one whose content is for the caller to fill.
  CheckedPage& find_or_insert(PageId id);
  // The same for a page that the primary has just made, and that has thus yet to show that it is hot.
  CheckedPage& find_or_create(PageId id);
  void erase(PageId id);
  void clear();
  // Visits the pages in the slots from `first` on, of which it looks at `count`. That is no use of them.
  // A damaged one may have no version.
  void visit_slots(size_t first, size_t count,
                   absl::FunctionRef<void(PageId, std::optional<Lsn>)> visit) const;

  // C3, for one slot: a system call. False if there was none to release.
  bool release_a_slot();

  // The next piece of the memory that new pages will soon need, and that nothing has touched. It may be
  // empty.
  std::span<char> take_memory_to_populate();

  // Two steps that hide the two cache misses of a later find(). The second gives the page, if it is whole.
  void prefetch_index(PageId id) const {
    index_.prefetch(id);
    if (!cells_by_page_.empty()) cells_by_page_.prefetch(id);
  }
  const CheckedPage* prefetch_page(PageId id) const;

  size_t size() const { return index_.size() + cells_by_page_.size(); }
  size_t compressed_pages() const { return cells_by_page_.size(); }
  size_t capacity() const { return capacity_; }  // In slots.
  size_t used_slots() const { return index_.size() + cells_.slot_count(); }
  // How many pages it expects to hold before it has to give one up.
  size_t expected_capacity() const;
  size_t touched_slots() const { return is_in_use_.size(); }
  uint64_t evictions() const { return evictions_; }

 private:
  using Slot = PageSlot;

  using Place = ReplacementPolicy::Place;
  using History = ReplacementPolicy::History;

  struct RecentUse {
    PageId page;
    unsigned count;
  };

  Slot& slot(size_t index) const { return slots_[index]; }
  size_t index_of(const Slot& taken) const { return &taken - slots_; }
  PageId owner_of(size_t index) const { return SegmentLayout::page_of(owners_[index]); }
  size_t free_slot_count() const { return capacity_ - used_slots(); }
  SegmentHeader& usable_header() const;
  void adopt_pages();
  void prepare_for_cells();
  void adopt_cells();

  CheckedPage& insert(PageId id, const History& history);
  void insert_compressed(PageId id, DictionaryId dictionary, const History& history);
  History remove_whole(size_t index);
  History remove_compressed(Cell cell);
  void give_up(Place place);
  size_t take_slot();
  void free_slot(size_t index);

  void keep_slots_free();
  bool compress(size_t index);
  bool has_room_in_index() const;
  void expand(PageId id);
  bool is_worth_expanding(PageId id, bool is_fetch);
  bool make_way_for_a_page();

  const size_t capacity_;
  const SegmentLayout layout_;
  const std::shared_ptr<Segment> segment_;
  SegmentHeader& header_;
  uint64_t* const owners_;
  Slot* const slots_;
  absl::flat_hash_map<PageId, Slot*> index_;
  std::vector<bool> is_in_use_;  // Of each slot that has ever been touched.
  std::deque<Slot*> free_slots_;
  std::deque<Slot*> released_slots_;
  size_t populated_bytes_ = 0;
  ReplacementPolicy policy_{capacity_};
  uint64_t evictions_ = 0;
  std::optional<uint16_t> period_of_last_eviction_;

  const size_t reserved_slots_;  // It compresses once fewer are free. With none, it never does.
  CellStore cells_;
  absl::flat_hash_map<PageId, Cell> cells_by_page_;
  BlockCodec codec_;
  CompressedLeaf leaf_{codec_};
  std::array<RecentUse, 256> recent_uses_{};  // Of compressed leaves.
  uint64_t chances_to_expand_ = 0;
};

}  // namespace spillway::memory
