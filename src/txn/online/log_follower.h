// LogFollower is the inside of a ChangeFeed. A step reads the log since the last one, and picks out the edits
// of the tree's base. They say what a row was and what it became, so an insert costs no read of any page.
//   LF1. The transaction holds the tree in mode `alter` at least, so the base stays the same physical tree.
//   LF2. A large commit edits no row of the base, but adds an overlay. The step in which that appears goes
//        through all of its rows. The fold's later edits change no row, and so are not reported.
//   LF3. The snapshot slot covers the beginning of the present step, and the position of every scan.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/bump_allocator.h"
#include "spillway/online.h"
#include "txn/context/context.h"
#include "txn/reads/stack.h"

namespace spillway::txn {

class LogFollower {
 public:
  LogFollower(Context& context, Tree& tree);
  LogFollower(const LogFollower&) = delete;
  LogFollower& operator=(const LogFollower&) = delete;
  ~LogFollower();

  Context& context() const { return context_; }
  const Tree& tree() const { return tree_; }

  Result<bool> begin_step();
  Result<const ChangeFeed::Change*> next_change();

  // The end of the last completed step. pin() keeps it readable until unpin().
  Lsn position() const { return position_.load(); }
  Lsn pin();
  void unpin(Lsn position);
  Result<Stack> stack_at(Lsn position) const;

  Result<std::vector<std::string>> split_keys(size_t ranges);

 private:
  // One end of the step, and the row in hand as it was there.
  struct End {
    Lsn position = no_lsn;
    Layout layout;
    bool exists = false;
    std::string value;
  };

  struct Edit : page::Edit {
    size_t number;  // In the order of the log.
  };

  Status collect_edits(Lsn until);
  void complete_step();
  void update_slot();

  Result<std::optional<Bytes>> read_next_edited_row();
  Result<std::optional<Bytes>> read_next_row_of_overlay();
  void prefetch_edited_rows();
  Status look_into_overlays(End& end, Bytes stored_key);
  Result<bool> make_change(Bytes stored_key);
  Stack committed_stack(const End& end) const;

  Context& context_;
  Engine& engine_;
  const Tree& tree_;
  const RootId base_;  // no_root if the transaction has made or replaced the tree, and so sees no commit.

  Latch latch_;
  Snapshots::Loan slot_;
  std::atomic<Lsn> position_;
  std::multiset<Lsn> pins_;

  End before_;
  End after_;
  std::string groups_;
  BumpAllocator copies_;
  std::vector<Edit> edits_;  // By key, and then by number.
  size_t next_edit_ = 0;
  size_t prefetched_edits_ = 0;
  std::vector<RootId> new_overlays_;
  btree::RangeReader overlay_reader_;
  std::span<const page::Entry> overlay_rows_;
  PastRows past_;
  std::string scratch_;
  ChangeFeed::Change change_;
};

}  // namespace spillway::txn
