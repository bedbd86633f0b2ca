#include "txn/locks/marked_rows.h"

#include <mutex>
#include <utility>

#include "base/memory_budget.h"
#include "io/tasks/preemption.h"

namespace spillway::txn {
namespace {

constexpr size_t bytes_of_a_row = 20;
constexpr size_t most_rows = 2'000'000;
constexpr int32_t rows_in_a_step = 4096;

}  // namespace

// Most of the room must stay for the writes themselves.
bool MarkedRows::has_room() const {
  if (changes_ == 0 || changes_ % rows_in_a_step != 0) return changes_ < most_rows;
  return has_memory_for(4 * changes_ * bytes_of_a_row, MemoryNeed::spillable);
}

void MarkedRows::add(RowName name) {
  const std::lock_guard guard(latch_);
  if (!names_) names_ = std::make_unique<Names>();
  if (names_->has_overflowed) return;
  if (has_room()) {
    if (!names_->set.insert(name).second) return;
    names_->in_order.push_back(name);
  } else {
    names_->has_overflowed = true;
  }
  ++changes_;
}

Marked MarkedRows::contains(RowName name) const {
  const std::lock_guard guard(latch_);
  if (!names_) return Marked::no;
  if (names_->set.contains(name)) return Marked::yes;
  return names_->has_overflowed ? Marked::perhaps : Marked::no;
}

void MarkedRows::undo_all_but(size_t kept) {
  if (kept == 0) {
    std::unique_ptr<Names> freed_outside_the_latch;
    const std::lock_guard guard(latch_);
    names_.swap(freed_outside_the_latch);
    changes_ = 0;
  }
  for (; changes_ > kept; --changes_) {
    if (changes_ % rows_in_a_step == 0) io::preemption_point(rows_in_a_step).ignore();
    const std::lock_guard guard(latch_);
    if (std::exchange(names_->has_overflowed, false)) continue;
    names_->set.erase(names_->in_order.back());
    names_->in_order.pop_back();
  }
}

}  // namespace spillway::txn
