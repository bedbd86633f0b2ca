#include "sql/executor/writes/table_references.h"

#include <algorithm>

#include "sql/executor/session_state.h"
#include "sql/expression/tree.h"

namespace spillway::sql {
namespace {

bool any_differs(const Table& table, std::span<const uint16_t> columns, const Value* old_row,
                 const Value* new_row) {
  return std::ranges::any_of(columns, [&](uint16_t column) {
    return !identical(table.columns[column].type, old_row[column], new_row[column]);
  });
}

void try_batch_if_full(EntryQueue& entries, ForeignKeyChecks& checks) {
  if (!checks.has_batch()) return;
  entries.flush();
  checks.try_batch(entries.execution().plan());
}

}  // namespace

void TableReferences::note_insert(EntryQueue& entries, Bytes key, const Value* row) const {
  ForeignKeyChecks& checks = entries.execution().session().block.foreign_keys();
  for (const Reference* reference : to_parents) checks.note_child(*reference, key, row);
  try_batch_if_full(entries, checks);
}

void TableReferences::note_update(EntryQueue& entries, const Table& table, Bytes old_key,
                                  const Value* old_row, Bytes new_key, const Value* new_row) const {
  TransactionBlock& block = entries.execution().session().block;
  ForeignKeyChecks& checks = block.foreign_keys();
  const bool moves = new_key != old_key;
  // A check that is pending knows the child by its old key.
  const bool may_be_pending = moves && !checks.is_empty();
  for (const Reference* reference : from_children) {
    if (!any_differs(table, reference->parent_columns, old_row, new_row)) continue;
    block.row_shares().acquire(table, old_key, RowLockMode::update);  // FK2.
    checks.note_removed_parent(*reference, old_row, new_row);
  }
  // The holds on the row name its old key, and whoever later removes it would not find them.
  if (moves) block.row_shares().acquire(table, old_key, RowLockMode::update);
  for (const Reference* reference : to_parents) {
    const bool differs = any_differs(table, reference->child_columns, old_row, new_row);
    if (differs || may_be_pending)
      checks.note_child(*reference, new_key, new_row, /*has_only_moved=*/!differs);
  }
  try_batch_if_full(entries, checks);
}

void TableReferences::note_erase(EntryQueue& entries, const Value* old_row) const {
  ForeignKeyChecks& checks = entries.execution().session().block.foreign_keys();
  for (const Reference* reference : from_children) checks.note_removed_parent(*reference, old_row, nullptr);
  try_batch_if_full(entries, checks);
}

}  // namespace spillway::sql
