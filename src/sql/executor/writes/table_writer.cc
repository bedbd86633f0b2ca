#include "sql/executor/writes/table_writer.h"

#include <algorithm>

#include "sql/catalog/counter.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/writes/violations.h"
#include "sql/rows/index_format.h"

namespace spillway::sql {

TableWriter::TableWriter(const Table& table, std::vector<const Expression*> checks)
    : table_(table),
      format_(table),
      checks_(std::move(checks)),
      secondary_indexes_(std::span(table.indexes).subspan(table.primary_key() == nullptr ? 0 : 1)) {
  for (size_t position = 0; position < table.columns.size(); ++position) {
    if (table.columns[position].not_null) required_columns_.push_back(static_cast<uint16_t>(position));
  }
}

void TableWriter::check_constraints(Execution& execution, const Value* row) const {
  for (const uint16_t column : required_columns_) {
    if (row[column].is_null()) fail_not_null(execution, table_, table_.columns[column], row);
  }
  if (checks_.empty()) return;
  Evaluation evaluate(execution);
  evaluate.context().row = row;
  for (size_t position = 0; position < checks_.size(); ++position) {
    const Value verdict = evaluate(*checks_[position]);
    if (!verdict.is_true() && !verdict.is_null()) fail_check(execution, table_, table_.checks[position], row);
  }
}

void TableWriter::encode_new(Execution& execution, const Value* row) const {
  check_constraints(execution, row);
  RowBuffers& buffers = execution.buffers();
  if (table_.row_ids) {
    encode_row_id(static_cast<int64_t>(table_.row_ids->take()), buffers.key);
  } else {
    format_.encode_key(row, buffers.key);
  }
  format_.encode_value(row, buffers.value);
}

void TableWriter::insert(Execution& execution, const Value* row) const {
  encode_new(execution, row);
  if (table_.row_ids) add_row_without_key(execution);
  for (const Index& index : table_.indexes) add_entry(execution, index, row);
}

const Index* TableWriter::try_insert(Execution& execution, const Value* row,
                                     std::span<const Index* const> arbiters) const {
  encode_new(execution, row);
  Transaction& transaction = execution.transaction();
  std::optional<Savepoint> before;
  if (arbiters.size() > 1) before = or_fail(transaction.savepoint());
  // An entry with a NULL ends in the primary key, so if it exists, it is the primary key that is taken.
  const auto arbitrates = [&](const Index* index) {
    return std::ranges::count(arbiters, index) > 0 &&
           std::ranges::none_of(index->columns,
                                [&](const IndexColumn& part) { return row[part.column].is_null(); });
  };
  const auto taken = std::ranges::find_if(arbiters, [&](const Index* index) {
    if (!arbitrates(index)) return false;
    const InsertOutcome outcome = try_add_entry(execution, *index, row);
    if (outcome == InsertOutcome::exists_after_snapshot) {
      fail(Status(Code::conflict, "the conflicting row is newer than the transaction's snapshot"));
    }
    return outcome == InsertOutcome::exists;
  });
  if (before && taken != arbiters.end()) or_fail(transaction.rollback_to(*before));
  if (before) or_fail(transaction.release(*before));
  if (taken != arbiters.end()) return *taken;

  if (table_.row_ids) add_row_without_key(execution);
  for (const Index& index : table_.indexes) {
    if (!arbitrates(&index)) add_entry(execution, index, row);
  }
  return nullptr;
}

void TableWriter::update(Execution& execution, Bytes key, const Value* old_row, const Value* new_row) const {
  check_constraints(execution, new_row);
  Transaction& transaction = execution.transaction();
  RowBuffers& buffers = execution.buffers();
  if (table_.row_ids) {
    buffers.key = key;
  } else {
    format_.encode_key(new_row, buffers.key);
  }
  format_.encode_value(new_row, buffers.value);

  const bool moves = buffers.key != key;
  if (moves) {
    if (!*table_.has_moved_rows) *table_.has_moved_rows = true;
    or_fail(transaction.erase(table_.tree, key));
    add_entry(execution, *table_.primary_key(), new_row);
  } else {
    or_fail(transaction.put(table_.tree, key, buffers.value));
  }
  for (const Index& index : secondary_indexes_) {
    encode_index_key(table_, index, old_row, key, buffers.old_index_key);
    encode_index_key(table_, index, new_row, buffers.key, buffers.index_key);
    if (!moves && buffers.index_key == buffers.old_index_key) continue;
    or_fail(transaction.erase(index.tree, buffers.old_index_key));
    add_entry(execution, index, new_row);
  }
}

void TableWriter::erase(Execution& execution, Bytes key, const Value* old_row) const {
  std::string& index_key = execution.buffers().old_index_key;
  or_fail(execution.transaction().erase(table_.tree, key));
  for (const Index& index : secondary_indexes_) {
    encode_index_key(table_, index, old_row, key, index_key);
    or_fail(execution.transaction().erase(index.tree, index_key));
  }
}

// The entry of the primary key is the row itself.
InsertOutcome TableWriter::try_add_entry(Execution& execution, const Index& index, const Value* row) const {
  Transaction& transaction = execution.transaction();
  RowBuffers& buffers = execution.buffers();
  if (index.is_primary()) {
    check_key_size(index, buffers.key);
    return or_fail(transaction.insert(index.tree, buffers.key, buffers.value));
  }
  encode_index_key(table_, index, row, buffers.key, buffers.index_key);
  const Bytes value = index_value(index, buffers.key);
  if (index.is_unique()) return or_fail(transaction.insert(index.tree, buffers.index_key, value));
  or_fail(transaction.put(index.tree, buffers.index_key, value));
  return InsertOutcome::inserted;
}

void TableWriter::add_entry(Execution& execution, const Index& index, const Value* row) const {
  if (try_add_entry(execution, index, row) != InsertOutcome::inserted)
    fail_unique(execution, table_, index, row);
}

void TableWriter::add_row_without_key(Execution& execution) const {
  or_fail(execution.transaction().put(table_.tree, execution.buffers().key, execution.buffers().value));
}

}  // namespace spillway::sql
