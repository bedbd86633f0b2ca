// PageGroup changes several pages as one redo group. Apart from btree/short_batch.h, it is the only code in
// the primary that changes a page. One task uses it, in this order:
//
//   reserve_frames, pin or create each page, reserve_log    may wait or fail; nothing has changed (R10)
//   latch, check the pages, write redo(), commit            never waits
//
//   A1. Nodes are latched first and then busy pages, each in the order of their ids, so groups cannot
//       deadlock.
//   A2. A group gets its place in the log while all its pages are latched. So whoever has seen the
//       log's end beyond the group, and then latches one of them, finds it changed.
//   A3. Pages change by applying the very redo that is logged.
//   A4. A page need not be pinned to be freed. It leaves the cache when the PageGroup ends.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <vector>

#include "log/tail.h"
#include "page/group_builder.h"
#include "pool/buffer_pool.h"

namespace spillway::btree {

class PageGroup {
 public:
  PageGroup(pool::BufferPool& pool, log::Tail& tail, io::Deadline deadline)
      : pool_(pool), tail_(tail), deadline_(deadline) {}
  ~PageGroup() {
    if (!freed_.empty()) [[unlikely]] {
      discard_freed_pages();
    }
  }

  Status reserve_frames(size_t frames);
  // Naming a page twice does no harm.
  Status pin(PageId id, const pool::Need& need = pool::Need::whole());
  Status create(PageId id);
  // For a leaf that can be written blindly if it is not there. It needs no frame.
  void add_unpinned(PageId id) { members_.push_back({.id = id}); }
  void expect_pages(size_t count) { members_.reserve(count); }
  // For a page that many groups need, and that is no node. It is latched only by latch_busy_pages(),
  // and let go of as soon as it has changed.
  Status pin_busy(PageId id);
  Status reserve_log(size_t bytes);

  void latch();
  // All the steps up to here, for a group that only replaces one page.
  Status prepare_to_format(PageId id);
  void latch_busy_pages();
  size_t page_count() const { return order_.empty() ? members_.size() : order_.size(); }
  const page::Page& operator[](PageId id);
  // Null if it is not resident.
  const page::Page* resident(PageId id) { return find(members_, id); }
  // The page's record will be a blind write, which uses up so much leeway.
  void write_blindly(PageId id, size_t leeway_bytes) { member_of(members_, id)->blind_bytes = leeway_bytes; }
  // As BufferPool::make_room(), for a latched page that may be a slice.
  [[nodiscard]] bool make_room(PageId id, size_t growth);
  page::GroupBuilder& redo() { return redo_; }
  bool is_within_reservation() const { return redo_.size() <= log_space_->bytes(); }

  // Makes commit() let go of each node as soon as that has changed.
  void release_early() { releases_early_ = true; }
  // Both return the position after the group. Otherwise the latches on nodes last until the PageGroup ends.
  Lsn commit();
  Result<Lsn> commit_if(absl::FunctionRef<Status(Lsn end)> allow);

 private:
  struct Member {
    PageId id{};
    pool::PinnedPage pin;
    pool::ExclusivePage page;
    std::optional<uint32_t> blind_bytes;
  };

  using Members = absl::InlinedVector<Member, 6>;

  void latch(Members& members);
  void latch_many_members();
  Member* member_of(Members& members, PageId id);
  page::Page* find(Members& members, PageId id);
  // Applies the records that are for `members`, and returns how many others there are, frees apart.
  size_t change_members(Bytes group, Lsn start, Members& members);
  Lsn change_pages(Bytes group, Lsn start);
  void discard_freed_pages();

  pool::BufferPool& pool_;
  log::Tail& tail_;
  const io::Deadline deadline_;
  page::GroupBuilder redo_;
  pool::FrameReservation frames_;
  std::optional<log::Tail::Reservation> log_space_;
  std::vector<std::pair<PageId, Lsn>> freed_;
  // Many members stay in the order in which they came, since they are mostly wanted in that order. These are
  // their ids and places, by id, and the place that was last wanted.
  std::vector<std::pair<PageId, size_t>> order_;
  size_t last_place_ = 0;
  bool releases_early_ = false;
  Members members_;  // These two come last, so that the latches go first.
  Members busy_members_;
};

}  // namespace spillway::btree
