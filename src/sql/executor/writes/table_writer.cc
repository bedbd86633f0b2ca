#include "sql/executor/writes/table_writer.h"

#include <algorithm>

#include "base/check.h"
#include "sql/catalog/counter.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/operators/row_lock.h"
#include "sql/executor/operators/scan.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"
#include "sql/executor/writes/violations.h"
#include "sql/expression/tree.h"
#include "sql/rows/index_format.h"

namespace spillway::sql {

TableWriter::TableWriter(const Table& table, std::vector<const Expression*> checks,
                         std::vector<IndexFormat> indexes)
    : table_(table),
      format_(table),
      checks_(std::move(checks)),
      indexes_(std::move(indexes)),
      secondary_indexes_(std::span(table.indexes).subspan(table.primary_key() == nullptr ? 0 : 1)) {
  for (const IndexFormat& index : indexes_) columns_of_indexes_.push_back(index.columns());
  for (size_t position = 0; position < table.columns.size(); ++position) {
    if (table.columns[position].not_null) required_columns_.push_back(static_cast<uint16_t>(position));
  }
}

void TableWriter::fill_generated(Execution& execution, Value* row, Arena& arena) const {
  EvaluationContext context = execution.context(arena);
  context.row = row;
  for (const auto& [position, value] : generated_) row[position] = value->evaluate(context);
}

// RU5 in repair/rule_upgrade.h.
const Value* TableWriter::as_triggers_see(Execution& execution, const Value* old_row, Arena& arena) const {
  if (old_row == nullptr || !has_generated_ || std::ranges::none_of(table_.columns, &Column::is_outdated))
    return old_row;
  const std::span<Value> row = arena.copy(std::span(old_row, table_.columns.size()));
  fill_generated(execution, row.data(), arena);
  return row.data();
}

bool TableWriter::passes_triggers(Execution& execution, TriggerEvent event, const Value* old_row,
                                  Value* new_row, Arena& arena) const {
  const Value* const seen = as_triggers_see(execution, old_row, arena);
  if (seen != old_row && new_row != nullptr) {
    for (const Assignment& generated : generated_) new_row[generated.slot] = seen[generated.slot];
  }
  return triggers_->before_row(execution, event, seen, new_row, arena);
}

bool TableWriter::leaves_alone(const Expression& check, const Value* old_row, const Value* row) const {
  const auto is_touched = [&](uint32_t column) {
    return std::ranges::count(assigned_columns_, column) > 0 ||
           !identical(table_.columns[column].type, old_row[column], row[column]);
  };
  return !reads_column(check, is_touched) && check.depends_on.columns;
}

void TableWriter::check_key(Execution& execution, const MisreadIndex& misread, const Value* row,
                            const Value* old_row) const {
  const Index& index = *misread.index;
  if (old_row != nullptr && keeps_entry(index, old_row, row)) return;
  Evaluation evaluate(execution);
  evaluate.context().row = row;
  for (const MisreadIndex::Part& part : misread.parts) {
    const Value value = evaluate(*part.as_indexed);
    if (!identical(part.as_indexed->type, value, evaluate(*part.as_defined))) fail_misread_index(index);
    if (!index.predicate.empty() && &part == misread.parts.data() && !value.is_true()) return;
  }
}

void TableWriter::check_constraints(Execution& execution, const Value* row, const Value* old_row) const {
  for (const uint16_t column : required_columns_) {
    if (row[column].is_null()) fail_not_null(execution, table_, table_.columns[column], row);
  }
  if (partition_map_ != nullptr && !is_partitioned_) check_bounds(execution, row);
  for (const MisreadIndex& misread : misread_indexes_) check_key(execution, misread, row, old_row);
  if (checks_.empty()) return;
  Evaluation evaluate(execution);
  evaluate.context().row = row;
  for (size_t position = 0; position < checks_.size(); ++position) {
    if (position >= table_.checks.size() && old_row != nullptr &&
        leaves_alone(*checks_[position], old_row, row))
      continue;
    const Value verdict = evaluate(*checks_[position]);
    if (!verdict.is_true() && !verdict.is_null()) fail_check(execution, table_, table_.checks[position], row);
  }
}

// The error shows the whole row, so for that the columns that were left out are read after all.
void TableWriter::check_updated_row(Execution& execution, Bytes key, const Value* old_row,
                                    const Value* row) const {
  std::unique_ptr<SqlError> violation;
  try {
    return check_constraints(execution, row, old_row);
  } catch (SqlError& error) {
    const bool shows_row =
        error.state == sqlstate::check_violation || error.state == sqlstate::not_null_violation;
    if (!shows_row || parts_left_out(execution, unchanged_parts_) == 0) throw;
    violation = std::make_unique<SqlError>(std::move(error));
  }
  std::string value;
  std::vector<Value> whole(table_.columns.size());
  or_fail(execution.transaction().get_for_update(table_.tree, key, value));
  RowReader(table_).read(key, value, whole.data());
  for (size_t column = 0; column < whole.size(); ++column) {
    if (touched_columns_[column]) whole[column] = row[column];
  }
  check_constraints(execution, whole.data(), old_row);
  throw SqlError(std::move(*violation));
}

void TableWriter::leave_unchanged_all_but(std::vector<bool> touched_columns) {
  touched_columns_ = std::move(touched_columns);
  unchanged_parts_ = parts_beyond(table_, touched_columns_);
}

void TableWriter::note_random_column(TriggerEvent event, uint16_t column) {
  for (TableWriter& partition : partitions_) partition.note_random_column(event, column);
  for (const Index& index : table_.indexes) {
    if (index.is_unique() && index.is_simple() &&
        std::ranges::count(index.columns, column, &IndexColumn::column) > 0)
      random_indexes_.emplace_back(event, &index);
  }
}

bool TableWriter::has_random_keys(TriggerEvent event, const Index& index) const {
  return std::ranges::count(random_indexes_, std::pair(event, &index)) > 0;
}

std::vector<uint16_t> TableWriter::columns_in_rules() const {
  std::vector<uint16_t> columns;
  for (const Expression* check : checks_) {
    sql::visit(*check, [&](const Expression& node) {
      if (node.kind == ExpressionKind::column) columns.push_back(static_cast<uint16_t>(node.index));
      return true;
    });
  }
  const auto add = [&](const std::vector<uint16_t>& more) {
    columns.insert(columns.end(), more.begin(), more.end());
  };
  std::ranges::for_each(columns_of_indexes_, add);
  std::ranges::for_each(references_.to_parents, add, &Reference::child_columns);
  return columns;
}

void TableWriter::encode_new(Execution& execution, const Value* row, const Value* old_row) const {
  check_constraints(execution, row, old_row);
  RowBuffers& buffers = execution.buffers();
  if (table_.row_ids) {
    encode_row_id(static_cast<int64_t>(table_.row_ids->take()), buffers.key);
  } else {
    format_.encode_key(row, buffers.key);
  }
  format_.encode_value(row, buffers.value);
}

void TableWriter::insert(EntryQueue& entries, const Value* row) const {
  if (is_partitioned_) return insert_partitioned(entries, row);
  encode_new(entries.execution(), row);
  insert_encoded(entries, row);
}

void TableWriter::insert_encoded(EntryQueue& entries, const Value* row) const {
  if (table_.row_ids) add_row_without_key(entries.execution());
  for (const Index& index : table_.indexes) add_entry(entries, index, row);
  finish_row(entries, TriggerEvent::insert, nullptr, row);
  if (!references_.to_parents.empty())
    references_.note_insert(entries, entries.execution().buffers().key, row);
}

const Index* TableWriter::try_insert(EntryQueue& entries, const Value* row,
                                     std::span<const Index* const> arbiters) const {
  Execution& execution = entries.execution();
  encode_new(execution, row);
  Transaction& transaction = execution.transaction();
  std::optional<Savepoint> before;
  if (arbiters.size() > 1) before = or_fail(transaction.savepoint());
  // An entry with a NULL ends in the primary key, so if it exists, it is the primary key that is taken.
  const auto arbitrates = [&](const Index* index) {
    return std::ranges::count(arbiters, index) > 0 && format_of(*index).can_conflict(row);
  };
  const auto taken = std::ranges::find_if(arbiters, [&](const Index* index) {
    return arbitrates(index) && !try_add_entry(execution, *index, row);
  });
  if (before && taken != arbiters.end()) or_fail(transaction.rollback_to(*before));
  if (before) or_fail(transaction.release(*before));
  if (taken != arbiters.end()) return *taken;

  if (table_.row_ids) add_row_without_key(execution);
  for (const Index& index : table_.indexes) {
    if (!arbitrates(&index)) add_entry(entries, index, row);
  }
  finish_row(entries, TriggerEvent::insert, nullptr, row);
  if (!references_.to_parents.empty()) references_.note_insert(entries, execution.buffers().key, row);
  return nullptr;
}

bool TableWriter::update(EntryQueue& entries, Bytes key, const Value* old_row, const Value* new_row) const {
  CHECK(!is_partitioned_);
  Execution& execution = entries.execution();
  check_updated_row(execution, key, old_row, new_row);
  if (execution.has_nested_writes()) require_unchanged(execution, key, old_row);
  RowBuffers& buffers = execution.buffers();
  if (table_.row_ids || keeps_entry(*table_.primary_key(), old_row, new_row)) {
    buffers.key = key;
  } else {
    format_.encode_key(new_row, buffers.key);
  }
  format_.encode_value(new_row, buffers.value);

  const bool moves = buffers.key != key;
  if (moves) {
    if (!*table_.has_moved_rows) *table_.has_moved_rows = true;
    or_fail(execution.transaction().erase(table_.tree, key));
    const auto [new_key, value] = entry_in(*table_.primary_key(), new_row, buffers);
    add_entry(entries, TriggerEvent::update, *table_.primary_key(), new_key, value, new_row);
    entries.flush();  // The row that is locked next may be the one in its way.
  } else {
    or_fail(execution.transaction().put(table_.tree, key, buffers.value, &format_,
                                        parts_left_out(execution, unchanged_parts_)));
  }
  bool changes_key = moves;
  for (const Index& index : secondary_indexes_) {
    if (!moves && keeps_entry(index, old_row, new_row)) continue;
    format_of(index).encode(old_row, key, buffers.old_index_key);
    const auto [new_key, value] = entry_in(index, new_row, buffers);
    if (new_key == buffers.old_index_key) {
      // Were the entry erased, a child that waits for the row would take it for another (FK5).
      if (moves && !new_key.empty()) or_fail(execution.transaction().put(index.tree, new_key, value));
      continue;
    }
    changes_key |= index.is_unique() && index.is_simple();
    if (!buffers.old_index_key.empty()) entries.remove(index, buffers.old_index_key, index_value(index, key));
    add_entry(entries, TriggerEvent::update, index, new_key, value, new_row);
  }
  // FOR KEY SHARE keeps every key that a foreign key could refer to, whether or not one does.
  if (changes_key && (removal_needs_hold(execution.transaction(), table_, key) ||
                      !execution.plan().schema->foreign_keys_to(table_.id).empty()))
    execution.session().block.row_shares().acquire(table_, key, RowLockMode::update);
  finish_row(entries, TriggerEvent::update, old_row, new_row);
  if (!references_.is_empty()) references_.note_update(entries, table_, key, old_row, buffers.key, new_row);
  return true;
}

void TableWriter::erase(EntryQueue& entries, Bytes key, const Value* old_row) const {
  if (is_partitioned_) return partition_holding(entries, old_row).erase(entries, key, old_row);
  if (entries.execution().has_nested_writes()) require_unchanged(entries.execution(), key, old_row);
  std::string& index_key = entries.execution().buffers().old_index_key;
  or_fail(entries.execution().transaction().erase(table_.tree, key));
  for (const Index& index : secondary_indexes_) {
    format_of(index).encode(old_row, key, index_key);
    if (!index_key.empty()) entries.remove(index, index_key, index_value(index, key));
  }
  finish_row(entries, TriggerEvent::erase, old_row, nullptr);
  if (!references_.from_children.empty()) references_.note_erase(entries, old_row);
}

// A function may have changed the row since it was read. Going on would lose that change, and would look for
// index entries that are no longer there.
void TableWriter::require_unchanged(Execution& execution, Bytes key, const Value* old_row) const {
  std::string value;
  if (!or_fail(execution.transaction().get_for_update(table_.tree, key, value))) fail_changed_by_function();
  std::vector<Value> row(table_.columns.size());
  RowReader(table_).read(key, value, row.data());
  for (size_t i = 0; i < row.size(); ++i) {
    if (!identical(table_.columns[i].type, row[i], old_row[i])) fail_changed_by_function();
  }
}

void TableWriter::capture(Execution& execution, const Value* old_row, const Value* new_row) const {
  SessionState& session = execution.session();
  session.block.captured_changes(session).add_row(*published_, old_row, new_row, assigned_columns_);
}

void TableWriter::finish_row(EntryQueue& entries, TriggerEvent event, const Value* old_row,
                             const Value* new_row) const {
  if (published_) capture(entries.execution(), old_row, new_row);
  if (!entries.execution().plan().calls_functions) [[likely]] {
    return;
  }
  entries.flush();  // TT2.
  if (!triggers_ && references_.is_empty()) return;
  TransactionBlock& block = entries.execution().session().block;
  block.foreign_keys().begin_row([&] {
    if (!triggers_) return block.triggers().queued();
    Arena arena;
    return triggers_->after_row(entries.execution(), event,
                                as_triggers_see(entries.execution(), old_row, arena), new_row);
  });
}

// The key and the value, for a row whose own are in the buffers. The key is empty if the row has no entry.
std::pair<Bytes, Bytes> TableWriter::entry_in(const Index& index, const Value* row,
                                              RowBuffers& buffers) const {
  if (index.is_primary()) {
    check_key_size(index, buffers.key);
    return {buffers.key, buffers.value};
  }
  if (!index.is_sound && index.is_unique()) fail_invalid_index(table_, index);
  format_of(index).encode(row, buffers.key, buffers.index_key);
  return {buffers.index_key, index_value(index, buffers.key)};
}

// If it says no, the entry may still be the same, as 1.0 and 1.00 have one key.
bool TableWriter::keeps_entry(const Index& index, const Value* old_row, const Value* new_row) const {
  return std::ranges::all_of(columns_of_indexes_[&index - table_.indexes.data()], [&](uint16_t column) {
    return identical(table_.columns[column].type, old_row[column], new_row[column]);
  });
}

bool TableWriter::can_conflict(const Index& index, const Value* row) const {
  return index.is_primary() || (index.is_unique() && format_of(index).can_conflict(row));
}

bool TableWriter::try_add_entry(Execution& execution, const Index& index, const Value* row) const {
  const auto [key, value] = entry_in(index, row, execution.buffers());
  const InsertOutcome outcome = or_fail(execution.transaction().insert(
      index.tree, key, value, nullptr, index.is_primary() ? &format_ : nullptr));
  if (outcome == InsertOutcome::exists_after_snapshot) {
    fail(Status(Code::conflict, "the conflicting row is newer than the transaction's snapshot"));
  }
  return outcome == InsertOutcome::inserted;
}

void TableWriter::add_entry(EntryQueue& entries, const Index& index, const Value* row) const {
  const auto [key, value] = entry_in(index, row, entries.execution().buffers());
  add_entry(entries, TriggerEvent::insert, index, key, value, row);
}

void TableWriter::add_entry(EntryQueue& entries, TriggerEvent event, const Index& index, Bytes key,
                            Bytes value, const Value* row) const {
  if (key.empty()) return;
  const ValueLayout* const layout = index.is_primary() ? &format_ : nullptr;
  // A trigger may have put another value there.
  if (has_random_keys(event, index) && !entries.execution().plan().calls_functions) {
    return entries.add_fresh(index, key, value, layout);
  }
  entries.add(index, key, value, row, can_conflict(index, row), layout);
}

void TableWriter::add_row_without_key(Execution& execution) const {
  or_fail(
      execution.transaction().put(table_.tree, execution.buffers().key, execution.buffers().value, &format_));
}

}  // namespace spillway::sql
