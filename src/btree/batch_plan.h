// BatchPlan cuts a batch of mutations into runs, one for each leaf, and splits the leaves that lack room. It
// changes no key. One task uses it.
//   PL1. A run whose priors are known, and whose leaf has the leeway, is planned from the directory alone.
//        Only the other leaves are fetched, a window of them at a time.
//   PL2. It holds no latch between two leaves, so a plan may be out of date as soon as it is made.
//   PL3. Of thousands of scattered leaves, some are always all but full, and the next batch would fill one
//        before this one commits. So such a plan splits those too that would have room for only a few more
//        entries. Its revisions split only what they must.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>

#include "btree/structure/splitter.h"

namespace spillway::btree {

// A lost race changes a page. But pages that contradict each other, as a store may forge them, make every
// attempt fail while nothing changes.
class Standstill {
 public:
  Status note_failure(uint64_t state, RootId root);

 private:
  uint64_t state_ = 0;
  int failures_ = 0;
};

class BatchPlan {
 public:
  struct Run {
    pool::Sighting sighting() const { return {mutations.front().root, as_of}; }
    bool needs_leaf() const { return !leeway_bytes; }

    PageId leaf = no_hint;
    Lsn as_of = no_lsn;  // The leaf's last version before this position was in charge of the keys.
    std::span<const Mutation> mutations;
    std::optional<size_t> leeway_bytes = {};  // What it uses up, if it may be written blindly.
    bool is_resident = true;
    bool may_split = false;
  };

  BatchPlan(Workshop& workshop, Splitter& splitter, io::Deadline deadline)
      : workshop_(workshop), splitter_(splitter), deadline_(deadline) {}

  // Both fail as too_large if one group should not latch so many leaves.
  Status make(std::span<const Mutation> batch);
  // Plans those runs again whose leaves have changed too much.
  Status revise();

  std::span<const Run> runs() const { return {runs_.data(), runs_.size()}; }

 private:
  using Runs = absl::InlinedVector<Run, 8>;

  static Run follow_first_hint(std::span<const Mutation> mutations);
  Run locate_first(std::span<const Mutation> mutations);
  size_t locate_below(PageId parent, std::span<const Mutation> mutations);
  void preload_after(size_t run);
  size_t spare_bytes_for(std::span<const Mutation> run) const;
  bool assess(Run& run);
  Status visit_unsure_leaves(const Runs& drafts);
  Status visit_leaves(std::span<const Mutation> pending, PageId hint);
  Result<pool::SharedPage> find_leaf(std::span<const Mutation> rest, PageId hint);
  Status pace(size_t steps);
  Status check_length(const Runs& runs) const;

  Workshop& workshop_;
  Splitter& splitter_;
  const io::Deadline deadline_;
  Runs runs_;
  std::string upper_;
  PageId last_parent_ = no_hint;  // That a descent came by.
  size_t steps_ = 0;
  bool splits_early_ = false;  // PL3.
};

}  // namespace spillway::btree
