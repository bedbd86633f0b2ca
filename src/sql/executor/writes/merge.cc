#include "sql/executor/writes/merge.h"

#include <algorithm>
#include <utility>

#include "sql/catalog/engine_errors.h"
#include "sql/executor/explanation.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

using ActionKind = ast::MergeAction::Kind;

class MergeRun {
 public:
  MergeRun(const Merge::Parts& parts, Execution& execution)
      : parts_(parts),
        slots_(parts.lock_to_update.slots()),
        execution_(execution),
        frame_(execution.frame()),
        evaluation_(execution),
        entries_(execution, parts.writer.table(), EntryQueue::Expected::several) {}

  uint64_t run() {
    uint64_t count = 0;
    const std::unique_ptr<Rows> rows = parts_.join->open(execution_);
    for (rows->start(); rows->next(); scanned_.put_back(frame_)) {
      check_for_interrupts();
      scanned_.keep(frame_, slots_);
      evaluation_.reset();
      const MergeAction* action =
          frame_[slots_.key()].is_null() ? choose(/*is_matched=*/false) : choose_and_lock();
      if (action != nullptr && perform(*action)) ++count;
    }
    entries_.flush();
    return count;
  }

 private:
  // Null if there is nothing to do.
  const MergeAction* choose(bool is_matched) {
    for (const MergeAction& action : parts_.actions) {
      if (action.is_for_matched == is_matched && evaluation_.holds(action.condition))
        return action.kind == ActionKind::nothing ? nullptr : &action;
    }
    return nullptr;
  }

  // MG1.
  const MergeAction* choose_and_lock() {
    const MergeAction* action = choose(/*is_matched=*/true);
    if (action == nullptr) return nullptr;
    const Bytes key = frame_[slots_.key()].bytes();
    const TreeId tree = parts_.writer.tree_of(frame_ + slots_.first);
    const bool erases = action->kind == ActionKind::erase;
    const RowLock& lock = erases ? parts_.lock_to_erase : parts_.lock_to_update;
    const RowLock::Outcome outcome = lock.acquire_scanned(execution_, execution_.buffers().locked_value);
    if (outcome == RowLock::Outcome::unchanged) return action;
    if (outcome == RowLock::Outcome::gone) {
      if (or_fail(execution_.view().was_written_since(tree, key)))  // MG2.
        fail(sqlstate::cardinality_violation, "MERGE command cannot affect row a second time");
      return choose(/*is_matched=*/false);
    }
    scanned_.note_changed(slots_);
    action = choose(parts_.recheck.passes(evaluation_, scanned_));
    // The stronger lock waits for the row's new children.
    if (!erases && action != nullptr && action->kind == ActionKind::erase)
      parts_.lock_to_erase.acquire_scanned(execution_, execution_.buffers().locked_value);
    return action;
  }

  // False if a trigger has had the row skipped.
  bool perform(const MergeAction& action) {
    // Say an insert takes the unique key that a later delete gives up. In order, that is a violation.
    if (std::exchange(last_kind_, action.kind) != action.kind) entries_.flush();
    const TableWriter& writer = parts_.writer;
    if (action.kind == ActionKind::insert) {
      evaluation_.assign(action.new_row);
      Value* const row = frame_ + (action.new_row.empty() ? 0 : action.new_row.front().slot);
      if (!writer.admits(execution_, TriggerEvent::insert, nullptr, row, evaluation_.arena())) return false;
      writer.insert(entries_, row);
      return true;
    }
    const Bytes key = frame_[slots_.key()].bytes();
    if (action.kind == ActionKind::update) return action.change.apply(entries_, evaluation_, writer, key);
    if (!writer.admits(execution_, TriggerEvent::erase, frame_ + slots_.first, nullptr, evaluation_.arena()))
      return false;
    writer.erase(entries_, key, frame_ + slots_.first);
    return true;
  }

  const Merge::Parts& parts_;
  const TableSlots& slots_;
  Execution& execution_;
  Value* const frame_;
  Evaluation evaluation_;
  EntryQueue entries_;
  ScannedVersions scanned_;
  ActionKind last_kind_ = ActionKind::nothing;
};

}  // namespace

Completion Merge::run(Execution& execution, RowSink& /*sink*/) const {
  constexpr std::pair<ActionKind, TriggerEvent> events[] = {{ActionKind::insert, TriggerEvent::insert},
                                                            {ActionKind::update, TriggerEvent::update},
                                                            {ActionKind::erase, TriggerEvent::erase}};
  for (const auto& [kind, event] : events) {
    if (std::ranges::count(parts_.actions, kind, &MergeAction::kind) > 0)
      parts_.writer.begin_statement(execution, event);
  }
  return {"MERGE", MergeRun(parts_, execution).run()};
}

void Merge::explain(Explanation& explanation) const {
  explanation.step(fmt::format("Merge on {}", parts_.writer.table().name));
  explanation.input(*parts_.join);
}

}  // namespace spillway::sql
