#include "sql/planner/row_inserter.h"

#include <algorithm>

#include "sql/planner/foreign_keys.h"
#include "sql/planner/random_keys.h"
#include "sql/planner/table_rules.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {

RowInserter::RowInserter(Planner& planner, const Table& table, std::vector<size_t> columns)
    : writer_(plan_writer(table, planner)),
      row_(planner.add_slots(table.columns.size())),
      columns_(std::move(columns)) {
  plan_foreign_keys(writer_, {.inserts = true}, planner);
  for (Slot position = 0; position < table.columns.size(); ++position) {
    if (std::ranges::count(columns_, position) > 0) continue;
    defaults_.push_back({row_ + position, plan_default(table.columns[position], planner)});
  }
  plan_random_keys(writer_, TriggerEvent::insert, {&defaults_, 1}, row_);
}

bool RowInserter::insert(EntryQueue& entries, std::span<const Value> values) const {
  Execution& execution = entries.execution();
  check_for_interrupts();
  Value* row = execution.frame() + row_;
  for (size_t i = 0; i < columns_.size(); ++i) row[columns_[i]] = values[i];
  Evaluation evaluation(execution);
  evaluation.assign(defaults_);
  if (!writer_.admits(execution, TriggerEvent::insert, nullptr, row, evaluation.arena())) return false;
  writer_.insert(entries, row);
  return true;
}

}  // namespace spillway::sql
