// Allocator knows what each page id is used for. Page 0 holds the totals. Ids come in regions, and
// the second page of each region maps it, with two bits a page. Any task may call it.
//   L1. A page's use changes in the same redo group that links it into a tree or unlinks it, so no
//       crash can leak a page or give it out twice.
//   L2. A Claim lives only in memory. It keeps an id from others until such a group takes it.
//   L3. Maps are read as free pages are needed, so opening costs the same at any size.
//   L4. Its pages are checked whenever they are read, and record() checks what it changes. So one that a
//       storage node has forged is an error, which changes nothing.
//   L5. Its pages follow from the others. So it opens without the totals, and can rebuild any of its pages.
//   L6. A tree that keeps growing takes the free ids of a whole block of the page directory at a time. So a
//       table that goes cold shares few blocks with one that stays hot, and the directory can forget them.
#pragma once

#include <atomic>
#include <bitset>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "btree/access/page_group.h"
#include "btree/structure/region_map.h"
#include "io/tasks/interruptible.h"

namespace spillway::btree {

class Allocator {
 public:
  // What record() adds to a group, at the most.
  static constexpr size_t frames_needed = 2;
  static constexpr size_t redo_bytes_for_one_page = 256;
  static constexpr size_t redo_bytes_for_many_pages = 20 * KiB;

  class Claim {
   public:
    Claim(Allocator& allocator, RootId tree, PageId id) : allocator_(&allocator), tree_(tree), id_(id) {}
    Claim(Claim&& other) noexcept
        : allocator_(std::exchange(other.allocator_, nullptr)), tree_(other.tree_), id_(other.id_) {}
    Claim& operator=(Claim&&) = delete;
    ~Claim();

    PageId id() const { return id_; }

   private:
    friend class Allocator;
    Allocator* allocator_;
    RootId tree_;
    PageId id_;
  };

  struct Totals {
    uint64_t regions;
    uint64_t used_pages;
  };

  static constexpr PageId totals_page{0};
  static Result<Totals> totals_in(const page::Page& page);
  static void format_totals(const Totals& totals, page::GroupBuilder& redo);

  static PageId map_of(uint64_t region) { return PageId{region * pages_per_region + 1}; }
  static uint64_t region_of(PageId id) { return raw(id) / pages_per_region; }
  static bool is_own_page(PageId id) { return pool::Directory::is_allocator_page(id); }

  Allocator(pool::BufferPool& pool, log::Tail& tail) : pool_(pool), tail_(tail) {}

  // In a new database it writes its first pages, and `first_root` as an empty tree.
  Status open(RootId first_root, io::Deadline deadline);

  // The lowest free id that it knows of, but for L6. A new root is of no_root.
  Result<Claim> claim(RootId tree, io::Deadline deadline);

  // Pins what record() and use_of() need for the region of `id`.
  static Status pin_for(PageId id, PageGroup& group);
  static Result<Use> use_of(PageId id, PageGroup& group);

  // Adds the new use of some pages, all of one region, to a latched group that will commit unless this fails.
  // It fails as corrupt if one of them is named twice, or does not have its `old_use`.
  Status record(std::span<const PageId> ids, Use old_use, Use use, PageGroup& group);
  Status record(Claim claim, Use use, PageGroup& group);

  Status for_each_used_page(io::Deadline deadline, absl::FunctionRef<void(PageId, Use)> visit);
  // L5. The maps that cannot be read count as empty.
  Status rebuild_totals(io::Deadline deadline);
  uint64_t used_pages() const { return used_pages_.load(std::memory_order_relaxed); }

 private:
  struct Growth {
    uint64_t claims = 0;
    std::vector<PageId> reserved;  // The lowest comes last.
  };

  std::optional<Claim> take_available(RootId tree);
  // These three need the latch.
  Growth& growth_of(RootId tree);
  void end_growth(RootId tree);
  void end_reservation(Growth& growth);

  void give_back(RootId tree, PageId id);
  void make_available(PageId id);
  Status write_first_pages(RootId first_root, io::Deadline deadline);
  Result<Totals> count_totals(io::Deadline deadline);
  Result<Claim> search(RootId tree, io::Deadline deadline);
  Status read_map(uint64_t region, io::Deadline deadline);
  Status add_region(io::Deadline deadline);

  pool::BufferPool& pool_;
  log::Tail& tail_;
  RootId first_root_{};
  std::atomic<uint64_t> used_pages_ = 0;
  std::atomic<uint64_t> regions_ = 0;

  io::AttemptQueue searches_;  // For more free pages.
  Latch latch_;
  uint64_t unread_regions_ = 0;  // The regions below this one. Changed under both.
  std::map<uint64_t, std::bitset<pages_per_region>> available_;
  std::map<RootId, Growth> growths_;  // L6.
};

}  // namespace spillway::btree
