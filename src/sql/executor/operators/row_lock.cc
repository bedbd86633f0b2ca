#include "sql/executor/operators/row_lock.h"

#include "sql/catalog/engine_errors.h"
#include "sql/executor/explanation.h"

namespace spillway::sql {
namespace {

class LockedRows final : public Rows {
 public:
  LockedRows(const LockRows& plan, Execution& execution)
      : plan_(plan),
        execution_(execution),
        input_(plan.input->open(execution)),
        evaluation_(execution),
        buffers_(plan.locks.size()) {}

  void start() override { input_->start(); }

  bool next() override {
    while (input_->next()) {
      const RowLock::Outcome outcome = lock_all();
      if (outcome == RowLock::Outcome::unchanged) return true;
      evaluation_.reset();
      if (outcome == RowLock::Outcome::gone || !evaluation_.holds(plan_.condition)) continue;
      evaluation_.assign(plan_.outputs);
      return true;
    }
    return false;
  }

 private:
  RowLock::Outcome lock_all() {
    auto worst = RowLock::Outcome::unchanged;
    for (size_t i = 0; i < buffers_.size() && worst != RowLock::Outcome::gone; ++i) {
      worst = std::max(worst, plan_.locks[i].acquire_scanned(execution_, buffers_[i]));
    }
    return worst;
  }

  const LockRows& plan_;
  Execution& execution_;
  std::unique_ptr<Rows> input_;
  Evaluation evaluation_;
  std::vector<std::string> buffers_;
};

}  // namespace

RowLock::Found RowLock::lock(Execution& execution, Bytes key, std::string& buffer) const {
  const LockWait wait = policy_ == WhenLocked::wait ? LockWait::wait : LockWait::no_wait;
  Result<bool> found = execution.transaction().get_for_update(slots_.table->tree, key, buffer, wait);
  if (policy_ == WhenLocked::skip && found.status().is(Code::lock_unavailable)) return Found::skipped;
  if (!or_fail(std::move(found))) return Found::no;
  reader_.read(key, buffer, execution.frame() + slots_.first);
  return Found::yes;
}

RowLock::Outcome RowLock::acquire_scanned(Execution& execution, std::string& buffer) const {
  const Value* frame = execution.frame();
  const Found found = lock(execution, frame[slots_.key()].bytes(), buffer);
  if (found == Found::no && *slots_.table->has_moved_rows) {
    fail(Status(Code::conflict, "the row was deleted, or its primary key was changed"));
  }
  if (found != Found::yes) return Outcome::gone;
  return buffer == frame[slots_.value()].bytes() ? Outcome::unchanged : Outcome::changed;
}

std::unique_ptr<Rows> LockRows::make_rows(Execution& execution) const {
  return std::make_unique<LockedRows>(*this, execution);
}

void LockRows::explain(Explanation& explanation) const {
  explanation.step("LockRows");
  explanation.input(*input);
}

}  // namespace spillway::sql
