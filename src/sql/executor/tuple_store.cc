#include "sql/executor/tuple_store.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "sql/executor/operator.h"
#include "sql/settings/settings.h"

namespace spillway::sql {

TupleStore::TupleStore(Execution& execution, size_t width, WhenFull when_full)
    : execution_(execution),
      when_full_(when_full),
      positions_(width),
      memory_limit_bytes_(execution.settings().work_memory_bytes()),
      memory_(execution.workspace()) {
  std::iota(positions_.begin(), positions_.end(), 0);
}

void TupleStore::row(std::span<const Value> values) {
  check_for_interrupts();
  pack_slots(values.data(), positions_, packed_);
  recent_.push_back(arena_.copy(packed_));
  // A function may catch the failure of its RETURN NEXT, and go on.
  absl::Cleanup take_back = [this] { recent_.pop_back(); };
  const size_t bytes = packed_.size() + 2 * sizeof(Bytes);
  if (when_full_ == WhenFull::fail) {
    memory_.use(bytes, "a recursive query");
  } else if (!memory_.try_use(bytes, memory_limit_bytes_)) {
    spill();
  }
  std::move(take_back).Cancel();
}

void TupleStore::spill() {
  if (!file_) file_.emplace(execution_.workspace().temporary_space(), execution_.settings().user());
  for (const Bytes packed : recent_) {
    check_for_interrupts();
    file_->append({.payload = packed});
  }
  runs_.push_back({spilled_rows_, file_->finish_run()});
  spilled_rows_ += std::exchange(recent_, {}).size();
  arena_ = {};
  memory_.release();
}

void TupleStore::Reader::read(Value* row) {
  CHECK(!is_at_end());
  check_for_interrupts();
  const uint64_t spilled = store_->spilled_rows_;
  // A row in memory is copied, because another reader may make the store grow and spill while it is in use.
  const Bytes packed =
      position_ < spilled ? read_spilled() : packed_.assign(store_->recent_[position_ - spilled]);
  unpack_slots(packed, store_->positions_, row);
  ++position_;
}

void TupleStore::Reader::seek(uint64_t position) {
  if (position < position_ || position >= store_->spilled_rows_) run_.reset();
  for (; run_ && position_ < position; ++position_) {
    check_for_interrupts();
    if (!run_->next()) run_.reset();
  }
  position_ = position;
}

Bytes TupleStore::Reader::read_spilled() {
  if (run_ && run_->next()) return run_->record().payload;
  // It may have read the start of this run while that was still in memory.
  const SpilledRun& run =
      *std::prev(std::ranges::upper_bound(store_->runs_, position_, {}, &SpilledRun::first_row));
  run_.emplace(*store_->file_, run.extent);
  for (uint64_t row = run.first_row; row <= position_; ++row) {
    check_for_interrupts();
    const bool has_row = run_->next();
    CHECK(has_row);
  }
  return run_->record().payload;
}

}  // namespace spillway::sql
