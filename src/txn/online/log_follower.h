// LogFollower is the inside of a ChangeFeed. A step reads the log since the last one, and picks out the edits
// of the tree's base. StepReaders turn those into changes.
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
#include "txn/online/gap_patches.h"
#include "txn/reads/stack.h"

namespace spillway::txn {

class LogFollower {
 public:
  struct Edit : page::Edit {
    size_t number;  // In the order of the log.
  };

  struct End {
    Lsn position = no_lsn;
    Layout layout;
  };

  struct Step {
    End before;
    End after;
    std::vector<Edit> edits;  // By key, and then by number.
    std::vector<RootId> new_overlays;
    std::vector<std::string> bounds;  // Of the parts, in stored keys.
  };

  LogFollower(Context& context, Tree& tree);
  LogFollower(const LogFollower&) = delete;
  LogFollower& operator=(const LogFollower&) = delete;
  ~LogFollower();

  Context& context() const { return context_; }
  const Tree& tree() const { return tree_; }
  bool sees_commits() const { return base_ != no_root; }
  BackPressure& back_pressure() const { return tree_.back_pressure(); }

  void ignore_changes_within(std::vector<ChangeFeed::ByteSpan> spans) { ignored_ = std::move(spans); }
  Result<ChangeFeed::Step> begin_step(size_t wanted_parts);
  const Step& step() const { return step_; }
  void end_step();

  // The end of the last completed step. pin() keeps it readable until unpin().
  Lsn position() const { return position_.load(); }
  Lsn pin();
  void unpin(Lsn position);
  // With patches, it is right only from `key` to their next boundary.
  Result<Stack> stack_at(Lsn position, std::optional<Bytes> key = {}) const;

  // Fills the patches. Scans then read those in place of the gaps.
  Status read_through(std::unique_ptr<GapPatches> patches);
  GapPatches* patches() const { return patches_.get(); }

  Result<std::vector<std::string>> split_keys(size_t ranges);

 private:
  Status collect_edits(Lsn until);
  Status collect_edits_of(Bytes group, Lsn at);
  Status compare_layouts();
  void drop_ignored_rows();
  Status cut_into_parts(size_t wanted_parts);
  void update_slot();

  Context& context_;
  Engine& engine_;
  Tree& tree_;
  const RootId base_;  // no_root if the transaction has made or replaced the tree, and so sees no commit.
  const Context::FeedNumber number_;

  Latch latch_;
  Snapshots::Loan slot_;
  std::atomic<Lsn> position_;
  std::multiset<Lsn> pins_;

  std::unique_ptr<GapPatches> patches_;
  std::vector<ChangeFeed::ByteSpan> ignored_;
  Step step_;
  Lsn lap_end_ = no_lsn;        // Where the log ended when the present lap began.
  uint64_t own_log_bytes_ = 0;  // Of the step.
  size_t bulk_edits_ = 0;
  bool has_edited_chunks_ = false;  // In this step.
  std::string groups_;
  BumpAllocator copies_;
};

}  // namespace spillway::txn
