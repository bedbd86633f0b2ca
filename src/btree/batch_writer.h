// BatchWriter applies one batch of mutations as one redo group (F2). One task uses it, once.
// Unless the short way succeeds (btree/short_batch.h), it first makes a plan (btree/batch_plan.h). Then it
// latches all the leaves together, whether they are resident or not. If somebody has got in between, it
// revises the plan. A long plan may lose that race every time, to a single leaf that keeps splitting. So it
// fails as too_large in the end (R11), and the caller comes back with smaller batches.
#pragma once

#include <span>

#include "btree/access/leaf_redo.h"
#include "btree/batch_plan.h"
#include "btree/forest.h"
#include "btree/short_batch.h"
#include "btree/structure/splitter.h"

namespace spillway::btree {

class BatchWriter {
 public:
  BatchWriter(Workshop& workshop, Splitter& splitter, Reshapers reshapers, io::Deadline deadline)
      : workshop_(workshop),
        reshapers_(reshapers),
        deadline_(deadline),
        plan_(workshop, splitter, deadline) {}

  Result<Lsn> commit(std::span<const Mutation> batch, const Validator* validator);

 private:
  using Run = BatchPlan::Run;

  Status estimate_redo(std::span<const Mutation> batch);
  bool is_too_much_redo(size_t bytes) const;
  Status add_leaves(PageGroup& group);
  Status pin_leaves(std::span<const Run* const> runs, PageGroup& group);
  std::optional<LeafChange> write_redo(const Run& run, const page::Page* page, PageGroup& group);
  Result<std::optional<Lsn>> try_to_commit(const Validator* validator);

  Workshop& workshop_;
  const Reshapers reshapers_;
  const io::Deadline deadline_;
  BatchPlan plan_;
  const Mutation* numbered_ = nullptr;
  bool lacks_frame_ = false;  // The last attempt found none for a slice that had to grow.
  size_t edit_bytes_ = 0;     // A guess at first. Exact if that has proved too small.
};

}  // namespace spillway::btree
