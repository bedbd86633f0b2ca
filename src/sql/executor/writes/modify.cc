#include "sql/executor/writes/modify.h"

#include <algorithm>
#include <functional>

#include "sql/catalog/engine_errors.h"
#include "sql/executor/explanation.h"
#include "sql/executor/partition_map.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"
#include "sql/executor/writes/violations.h"
#include "sql/types/hash_table.h"

namespace spillway::sql {
namespace {

// Neither call reads the value. If the fault is in the row's own leaf, they fail as the read did.
bool erase_unread(Transaction& transaction, TreeId tree, Bytes key) {
  or_fail(transaction.lock_key(tree, key));
  const bool exists = or_fail(transaction.insert(tree, key, {})) != InsertOutcome::inserted;
  or_fail(transaction.erase(tree, key));
  return exists;
}

}  // namespace

void RowChange::make_new_row(Execution& execution, Evaluation& evaluation, const Table& table) const {
  std::copy_n(execution.frame() + old_row, table.columns.size(), execution.frame() + new_row);
  evaluation.assign(subqueries);
  evaluation.assign(assignments);
}

bool RowChange::apply(EntryQueue& entries, Evaluation& evaluation, const TableWriter& writer,
                      Bytes key) const {
  Execution& execution = entries.execution();
  make_new_row(execution, evaluation, writer.table());
  Value* const frame = execution.frame();
  if (!writer.admits(execution, TriggerEvent::update, frame + old_row, frame + new_row, evaluation.arena()))
    return false;
  if (writer.is_partitioned())
    return writer.update_partitioned(entries, key, frame + old_row, frame + new_row, evaluation.arena());
  return writer.update(entries, key, frame + old_row, frame + new_row);
}

Completion Modification::run(Execution& execution, RowSink& sink) const {
  parts_.writer.begin_statement(execution, parts_.change ? TriggerEvent::update : TriggerEvent::erase);
  const bool by_key = !parts_.primary_key.empty() && !execution.is_bound_to_view();
  EntryQueue entries(execution, parts_.writer.table(), EntryQueue::Expected::several);
  const uint64_t count = by_key ? modify_by_key(entries, sink) : modify_by_scan(entries, sink);
  entries.flush();
  return {parts_.change ? "UPDATE" : "DELETE", count};
}

uint64_t Modification::modify_by_key(EntryQueue& entries, RowSink& sink) const {
  Execution& execution = entries.execution();
  Evaluation evaluation(execution);
  std::string& key = execution.buffers().locked_key;
  key.clear();
  if (!append_key_parts(parts_.primary_key, evaluation.context(), key) || key.size() > max_key_bytes) {
    return 0;
  }
  if (!parts_.writer.is_partitioned())
    return modify_at_key(parts_.writer, parts_.lock, entries, evaluation, sink);
  const auto place = parts_.writer.partition_map().find(parts_.primary_key, evaluation.context());
  if (!place) return 0;
  return modify_at_key(parts_.writer.partitions()[*place], parts_.lock.of_partition(*place), entries,
                       evaluation, sink);
}

uint64_t Modification::modify_at_key(const TableWriter& writer, const RowLock& lock, EntryQueue& entries,
                                     Evaluation& evaluation, RowSink& sink) const {
  Execution& execution = entries.execution();
  const std::string& key = execution.buffers().locked_key;
  const auto lock_row = [&] { return lock.acquire_same(execution, key, execution.buffers().locked_value); };
  Profile* const profile = execution.profile();
  bool is_torn = false;
  try {
    if (!(profile == nullptr ? lock_row() : profile->measure_lookup(*parts_.scan, lock_row))) return 0;
  } catch (const SqlError& failure) {
    // A long row that has lost a chunk can be deleted, if nothing needs its values.
    const Table& table = writer.table();
    const bool needs_values = parts_.change || parts_.returning.columns || table.indexes.size() > 1 ||
                              !writer.references().is_empty() || *table.has_shared_rows ||
                              execution.plan().calls_functions || writer.is_published();
    if (failure.state != sqlstate::data_corrupted || needs_values) throw;
    is_torn = true;
  }
  if (is_torn) return erase_unread(execution.transaction(), writer.table().tree, key) ? 1 : 0;
  if (!modify_locked(entries, evaluation, key, sink)) return 0;
  if (parts_.is_decided_by_row) excuse(writer, lock, execution);
  return 1;
}

// A client that heard of this only when the row's last change was durable would hold its lock that long, and
// a hot row would take one transaction for each write to the log (journal/hot-rows-over-round-trips.md).
void Modification::excuse(const TableWriter& writer, const RowLock& lock, Execution& execution) const {
  const TransactionBlock& block = execution.session().block;
  if (!execution.client().awaits_answer() || !block.is_explicit() || block.is_in_function()) return;
  if (execution.has_view()) return;  // The statements of one snapshot must not each go by another position.
  const auto succeeds = [&](Bytes value) { return would_succeed(writer, lock, execution, value); };
  execution.transaction().excuse_statement(writer.table().tree, execution.buffers().locked_key,
                                           std::cref(succeeds), &execution.buffers().value);
}

bool Modification::would_succeed(const TableWriter& writer, const RowLock& lock, Execution& execution,
                                 Bytes value) const {
  Evaluation evaluation(execution);
  lock.reader().read(execution.buffers().locked_key, value, execution.frame() + parts_.change->old_row);
  try {
    parts_.change->make_new_row(execution, evaluation, writer.table());
    writer.check_constraints(execution, execution.frame() + parts_.change->new_row,
                             execution.frame() + parts_.change->old_row);
    writer.row_format().encode_value(execution.frame() + parts_.change->new_row, execution.buffers().value);
    return true;
  } catch (const SqlError&) {
    return false;
  }
}

uint64_t Modification::modify_by_scan(EntryQueue& entries, RowSink& sink) const {
  Execution& execution = entries.execution();
  Evaluation evaluation(execution);
  uint64_t count = 0;
  const std::unique_ptr<Rows> rows = parts_.scan->open(execution);
  ScannedVersions scanned;
  // A row that the statement meets again is skipped, but one that its functions have changed is an error.
  const bool tells_own_rows = execution.plan().calls_functions;
  HashSet<size_t> own_rows;  // The hashes of their keys.
  for (rows->start(); rows->next(); scanned.put_back(execution.frame())) {
    scanned.keep(execution.frame(), parts_.lock.slots());
    evaluation.reset();
    const Bytes key = execution.frame()[parts_.lock.slots().key()].bytes();
    const TreeId tree =
        tells_own_rows ? parts_.writer.tree_of(execution.frame() + parts_.lock.slots().first) : TreeId{};
    const RowLock::Outcome outcome = parts_.lock.acquire_scanned(execution, execution.buffers().locked_value);
    if (tells_own_rows && own_rows.insert(std::hash<Bytes>()(key) + static_cast<size_t>(tree)).second &&
        outcome == RowLock::Outcome::gone && execution.has_nested_writes() &&
        or_fail(execution.view().was_written_since(tree, key))) {
      fail_changed_by_function();
    }
    if (outcome == RowLock::Outcome::gone) continue;
    if (outcome == RowLock::Outcome::changed) {
      scanned.note_changed(parts_.lock.slots());
      if (!parts_.recheck.passes(evaluation, scanned)) continue;
    }
    if (modify_locked(entries, evaluation, key, sink)) ++count;
  }
  return count;
}

bool Modification::modify_locked(EntryQueue& entries, Evaluation& evaluation, Bytes key,
                                 RowSink& sink) const {
  Execution& execution = entries.execution();
  if (parts_.change) {
    if (!parts_.change->apply(entries, evaluation, parts_.writer, key)) return false;
  } else {
    const Value* const row = execution.frame() + parts_.lock.slots().first;
    if (!parts_.writer.admits(execution, TriggerEvent::erase, row, nullptr, evaluation.arena())) return false;
    parts_.writer.erase(entries, key, row);
  }
  parts_.returning.emit(execution, evaluation, sink);
  return true;
}

void Modification::explain(Explanation& explanation) const {
  explanation.step(fmt::format("{} on {}", parts_.change ? "Update" : "Delete", parts_.writer.table().name));
  explanation.input(*parts_.scan);
}

}  // namespace spillway::sql
