#include "txn/context/locked_reads.h"

#include <algorithm>

#include "base/check.h"

namespace spillway::txn {

ReadSet& LockedReads::current(MemoryBudget& budget) {
  constexpr size_t most_levels = 8;  // LR2.
  CHECK(has_savepoint());
  if (levels_.empty() || (levels_.back().savepoints < savepoints_ && levels_.size() < most_levels))
    levels_.push_back({savepoints_, std::make_unique<ReadSet>(budget)});
  levels_.back().savepoints = savepoints_;
  return *levels_.back().reads;
}

void LockedReads::release(size_t left) {
  savepoints_ = left;
  if (left == 0) return levels_.clear();
  for (; levels_.size() > 1 && levels_[levels_.size() - 2].savepoints >= left; levels_.pop_back())
    levels_[levels_.size() - 2].reads->add_all(*levels_.back().reads);
  if (!levels_.empty()) levels_.back().savepoints = std::min(levels_.back().savepoints, left);
}

bool LockedReads::roll_back(size_t left, ReadSet& validated) {
  CHECK(left > 0 && left <= savepoints_);  // LR1.
  savepoints_ = left;
  const size_t levels = levels_.size();
  for (; !levels_.empty() && levels_.back().savepoints >= left; levels_.pop_back())
    validated.add_all(*levels_.back().reads);
  return levels_.size() < levels;
}

}  // namespace spillway::txn
