#include "sql/executor/operators/row_lock.h"

#include <absl/cleanup/cleanup.h>

#include <optional>

#include "sql/catalog/engine_errors.h"
#include "sql/executor/explanation.h"
#include "sql/executor/partition_map.h"
#include "sql/executor/session_state.h"
#include "sql/expression/tree.h"
#include "txn/api/held_rows.h"

namespace spillway::sql {
namespace {

constexpr size_t rows_between_leaps = 16;

// LR1.
[[noreturn]] void fail_for_taken_key() {
  fail(Status(Code::conflict, "another row has taken the row's primary key"));
}

class LockedRows final : public Rows {
 public:
  LockedRows(const LockRows& plan, Execution& execution)
      : plan_(plan),
        execution_(execution),
        input_(plan.input->open(execution)),
        evaluation_(execution),
        buffers_(plan.locks.size()) {}

  void start() override {
    scanned_.forget();
    input_->start();
  }

  bool next() override {
    for (size_t passed = 0; next_scanned(passed); ++passed) {
      const RowLock::Outcome outcome = lock_all();
      if (outcome == RowLock::Outcome::unchanged) return true;
      if (outcome == RowLock::Outcome::gone) continue;
      evaluation_.reset();
      if (!plan_.recheck.passes(evaluation_, scanned_)) continue;
      evaluation_.assign(plan_.outputs);
      return true;
    }
    return false;
  }

 private:
  bool next_scanned(size_t rows_passed) {
    scanned_.put_back(execution_.frame());
    if (rows_passed % rows_between_leaps == rows_between_leaps - 1 && may_leap()) input_->pass_over_erased();
    if (!input_->next()) return false;
    for (const RowLock& lock : plan_.locks) scanned_.keep(execution_.frame(), lock.slots());
    return true;
  }

  // LR5. With one snapshot for the transaction, a deleted row is a conflict instead.
  bool may_leap() const {
    return plan_.locks.size() == 1 && plan_.locks.front().skips() &&
           execution_.session().block.options().isolation == Isolation::read_committed;
  }

  RowLock::Outcome lock_all() {
    auto worst = RowLock::Outcome::unchanged;
    for (size_t i = 0; i < buffers_.size() && worst != RowLock::Outcome::gone; ++i) {
      const RowLock::Outcome outcome = plan_.locks[i].acquire_scanned(execution_, buffers_[i]);
      if (outcome == RowLock::Outcome::changed) scanned_.note_changed(plan_.locks[i].slots());
      worst = std::max(worst, outcome);
    }
    return worst;
  }

  const LockRows& plan_;
  Execution& execution_;
  std::unique_ptr<Rows> input_;
  Evaluation evaluation_;
  std::vector<std::string> buffers_;
  ScannedVersions scanned_;
};

}  // namespace

// The first sharer sets the flag and then looks for a mark, so one of the two sees the other.
bool removal_needs_hold(Transaction& transaction, const Table& table, Bytes key) {
  if (!*table.has_shared_rows) transaction.mark_lock(table.tree, key);
  return *table.has_shared_rows;
}

template <typename LockRow>
RowLock::Found RowLock::lock_before_any_sharer(Execution& execution, Bytes key, LockRow lock_row) const {
  const auto has_shared_rows = [&] {
    return mode_ == RowLockMode::update ? removal_needs_hold(execution.transaction(), *slots_.table, key)
                                        : slots_.table->has_shared_rows->load();
  };
  Found found = lock_row();
  // The table's first sharer may have had the row just before us.
  while (found == Found::yes && has_shared_rows()) [[unlikely]] {
    RowShares& shares = execution.session().block.row_shares();
    // Before any wait for another sharer, after which the row could not be given back.
    if (policy_ == WhenLocked::wait && shares.has_other_adder(*slots_.table, key)) return Found::overtaken;
    RowShares::Conflict conflict = shares.try_acquire(*slots_.table, key, mode_);
    if (!conflict) break;
    found = await(execution, std::move(conflict));
  }
  return found;
}

// The adder needs the row for its commit. Since it has just had it, our lock is a new one.
RowLock::Found RowLock::lock_again(Execution& execution, Bytes key, std::string& buffer,
                                   absl::FunctionRef<Found()> lock_row) const {
  if (!txn::try_to_give_back(execution.transaction(), slots_.table->tree, key))
    fail(Status(Code::conflict, "the table's first shared addition has overtaken this statement"));
  return lock_after_sharers(execution, key, buffer, lock_row);
}

// It does not keep the row while it waits for a sharer. A payment that has inserted its child row goes on to
// update the parent's balance, and would otherwise be in a deadlock with a DELETE of that parent.
RowLock::Found RowLock::lock_after_sharers(Execution& execution, Bytes key, std::string& buffer,
                                           absl::FunctionRef<Found()> lock_row) const {
  Transaction& transaction = execution.transaction();
  const bool shares = mode_ < RowLockMode::no_key_update;
  if (shares && !*slots_.table->has_shared_rows) *slots_.table->has_shared_rows = true;
  if (mode_ == RowLockMode::key_share &&
      (is_referenced_ || !or_fail(transaction.is_lock_marked(slots_.table->tree, key, engine_wait()))))
    return hold_key(execution, key, buffer);
  RowShares& holds = execution.session().block.row_shares();
  std::optional<RowShares::Mark> before_claim;
  while (true) {
    transaction.begin_passing(slots_.table->tree, key);
    absl::Cleanup has_decided = [&] { transaction.end_passing(); };
    const Savepoint before = or_fail(transaction.savepoint());
    const Found found = lock_row();
    RowShares::Conflict conflict =
        found == Found::yes ? holds.try_acquire(*slots_.table, key, mode_for(execution, key, buffer))
                            : RowShares::Conflict();
    if (conflict || shares) or_fail(transaction.rollback_to(before));
    or_fail(transaction.release(before));
    std::move(has_decided).Invoke();
    if (!conflict) return found;
    if (conflict.is_adder && !before_claim && policy_ == WhenLocked::wait) {  // RS5.
      before_claim = holds.mark();
      holds.acquire(*slots_.table, key, RowLockMode::claim);
    } else if (!conflict.is_adder && before_claim) {
      holds.roll_back_to(*std::exchange(before_claim, std::nullopt));
    }
    if (await(execution, std::move(conflict)) == Found::skipped) return Found::skipped;
  }
}

RowLockMode RowLock::mode_for(Execution& execution, Bytes key, const std::string& row) const try {
  if (new_keys_.empty()) return mode_;
  Value* const old = execution.frame() + slots_.first;
  reader_.read(key, row, old);
  Evaluation evaluate(execution);
  for (const auto& [column, value] : new_keys_) {
    if (value == nullptr || !identical(slots_.table->columns[column].type, old[column], evaluate(*value)))
      return RowLockMode::update;
  }
  return mode_;
} catch (const SqlError& error) {
  // A conflict, a lack of resources or a cancellation might not come again when the value is computed in
  // earnest.
  for (const std::string_view error_class : {"40", "53", "57"}) {
    if (error.state.code.starts_with(error_class)) throw;
  }
  return mode_;  // The statement's condition may yet leave the row out.
}

// LR7.
RowLock::Found RowLock::hold_key(Execution& execution, Bytes key, std::string& buffer) const {
  TransactionBlock& block = execution.session().block;
  RowShares& shares = block.row_shares();
  const RowShares::Mark earlier_holds = shares.mark();
  while (RowShares::Conflict conflict = shares.try_acquire(*slots_.table, key, mode_)) {
    if (await(execution, std::move(conflict)) == Found::skipped) return Found::skipped;
  }
  const TreeId tree = slots_.table->tree;
  const PartSet unwanted = parts_left_out(execution, unwanted_parts_);
  const View latest = or_fail(execution.transaction().view(ViewPurpose::constraint));
  const bool exists = or_fail(latest.get(tree, key, buffer, unwanted));
  if (block.options().isolation != Isolation::read_committed) {
    const View snapshot = or_fail(execution.transaction().view());
    std::string seen;
    if (or_fail(snapshot.get(tree, key, seen, unwanted)) != exists ||
        (exists && (seen != buffer || or_fail(snapshot.was_erased_since(tree, key)))))
      fail(Status(Code::conflict, "the row was changed after the snapshot was taken"));
  }
  if (!exists) shares.roll_back_to(earlier_holds);
  return exists ? Found::yes : Found::no;
}

RowLock::Found RowLock::await(Execution& execution, RowShares::Conflict conflict) const {
  if (policy_ != WhenLocked::wait && !conflict.is_certain)  // LR8.
    fail(Status(Code::conflict,
                "another transaction has too many locks to tell whether this row is among them"));
  if (policy_ == WhenLocked::skip) return Found::skipped;
  if (policy_ == WhenLocked::fail)
    fail(sqlstate::lock_not_available, R"(could not obtain lock on row in relation "{}")",
         slots_.table->name);
  execution.session().block.row_shares().await(std::move(conflict.holder));
  return Found::yes;
}

LockWait RowLock::engine_wait() const {
  if (policy_ == WhenLocked::wait) return LockWait::wait;
  return policy_ == WhenLocked::fail ? LockWait::no_wait : LockWait::skip;
}

RowLock::Found RowLock::lock(Execution& execution, Bytes key, std::string& buffer) const {
  const auto lock_row = [&] {
    Result<bool> found = execution.transaction().get_for_update(
        slots_.table->tree, key, buffer, engine_wait(), parts_left_out(execution, unwanted_parts_));
    if (policy_ == WhenLocked::skip && found.status().is(Code::lock_unavailable)) return Found::skipped;
    return or_fail(std::move(found)) ? Found::yes : Found::no;
  };
  Found outcome = meets_sharers() ? lock_after_sharers(execution, key, buffer, lock_row)
                                  : lock_before_any_sharer(execution, key, lock_row);
  if (outcome == Found::overtaken) [[unlikely]] {
    outcome = lock_again(execution, key, buffer, lock_row);
  }
  if (outcome == Found::yes) reader_.read(key, buffer, execution.frame() + slots_.first);
  return outcome;
}

bool RowLock::acquire_beside_adders(Execution& execution, Bytes key, std::string& buffer) const {
  const bool exists = or_fail(execution.transaction().get_for_update(
      slots_.table->tree, key, buffer, LockWait::wait, parts_left_out(execution, unwanted_parts_)));
  if (exists) reader_.read(key, buffer, execution.frame() + slots_.first);
  return exists;
}

bool RowLock::acquire_same(Execution& execution, Bytes key, std::string& buffer) const {
  const auto lock_row = [&] {
    return or_fail(execution.transaction().get_same_for_update(slots_.table->tree, key, buffer,
                                                               parts_left_out(execution, unwanted_parts_)))
               ? Found::yes
               : Found::no;
  };
  // The engine watches only its own wait, and not one for a sharer.
  std::optional<View> before_sharers;
  if (meets_sharers()) [[unlikely]] {
    before_sharers = or_fail(execution.transaction().view(ViewPurpose::constraint));
  }
  Found found = before_sharers ? lock_after_sharers(execution, key, buffer, lock_row)
                               : lock_before_any_sharer(execution, key, lock_row);
  if (found == Found::overtaken) [[unlikely]] {
    before_sharers = or_fail(execution.transaction().view(ViewPurpose::constraint));
    found = lock_again(execution, key, buffer, lock_row);
  }
  if (found != Found::yes) return false;
  if (before_sharers && or_fail(before_sharers->was_erased_since(slots_.table->tree, key)))
    fail_for_taken_key();
  reader_.read(key, buffer, execution.frame() + slots_.first);
  return true;
}

// With one snapshot for the whole transaction, any change by another is a conflict as the row is locked.
bool RowLock::was_erased_by_another(Execution& execution, Bytes key) const {
  if (execution.session().block.options().isolation != Isolation::read_committed) return false;
  return or_fail(execution.view().was_erased_since(slots_.table->tree, key));
}

void RowLock::extend_to(const PartitionMap& map, const Schema& schema) {
  partition_map_ = &map;
  partitions_.reserve(map.partitions().size());
  for (const Table* partition : map.partitions())
    partitions_.emplace_back(TableSlots{partition, slots_.first}, policy_, mode_,
                             !schema.foreign_keys_to(partition->id).empty());
}

RowLock::Outcome RowLock::acquire_scanned(Execution& execution, std::string& buffer) const {
  const Value* frame = execution.frame();
  if (partition_map_ != nullptr) {
    const std::optional<PartitionMap::Place> place = partition_map_->find(frame + slots_.first);
    if (!place) fail_damaged_row();
    return partitions_[*place].acquire_scanned(execution, buffer);
  }
  const Bytes key = frame[slots_.key()].bytes();
  const bool is_own_work = or_fail(execution.view().was_written_since(slots_.table->tree, key));
  const Found found = is_own_work ? Found::yes : lock(execution, key, buffer);
  if (found == Found::skipped) return Outcome::gone;

  // Asked of our own work too: we may have moved a row to the key that another has moved the scanned one
  // from.
  const bool was_erased = found == Found::no || was_erased_by_another(execution, key);
  if (is_own_work || found == Found::no) {  // LR3.
    if (!was_erased || !*slots_.table->has_moved_rows) return Outcome::gone;
    fail(Status(Code::conflict, "the row was deleted, or its primary key was changed"));  // LR2.
  }
  if (was_erased) fail_for_taken_key();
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
