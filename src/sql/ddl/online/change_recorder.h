// ChangeRecorder tells an EntryBatch what the changes in one part of a step mean for the targets. One task
// uses it at a time.
#pragma once

#include <memory>
#include <vector>

#include "base/bump_allocator.h"
#include "sql/ddl/online/entry_batch.h"

namespace spillway::sql {

class ChangeRecorder {
 public:
  explicit ChangeRecorder(Derivation& derivation);

  void record(ChangeFeed::Changes changes, EntryBatch::Step step, EntryBatch& batch);

 private:
  bool read_ahead(ChangeFeed::Changes& changes);
  void record(const ChangeFeed::Change& change, EntryBatch::Step step, EntryBatch::Inlet& inlet);

  std::unique_ptr<Derivation::Mapper> mapper_;
  std::vector<Derivation::Entry> before_;
  std::vector<Derivation::Entry> after_;
  std::vector<ChangeFeed::Change> ahead_;  // Their mapping's fetches overlap.
  BumpAllocator copies_;
};

}  // namespace spillway::sql
