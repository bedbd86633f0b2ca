#include "sql/planner/row_inserter.h"

#include <algorithm>

#include "sql/expression/tree.h"
#include "sql/planner/foreign_keys.h"
#include "sql/planner/random_keys.h"
#include "sql/planner/table_rules.h"
#include "sql/planner/triggers.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {

RowInserter::RowInserter(Planner& planner, const Table& table, std::vector<size_t> columns)
    : writer_(plan_writer(table, planner)),
      row_(planner.add_slots(table.columns.size())),
      columns_(std::move(columns)) {
  plan_foreign_keys(writer_, {.inserts = true}, planner);
  const DomainGuard guard(table, TriggerEvent::insert, planner);
  for (Slot position = 0; position < table.columns.size(); ++position) {
    const Column& column = table.columns[position];
    if (std::ranges::count(columns_, position) > 0) {
      const Expression* given = make_column(row_ + position, column.type, column.name, planner.arena());
      if (const Expression* checked = guard.checked(position, given); checked != given)
        checks_.push_back(checked);
      continue;
    }
    // Unlike its INSERT, PostgreSQL's COPY leaves a column without a default for a trigger to fill.
    const Expression* value = plan_default(column, planner);
    const bool is_absent = value->kind == ExpressionKind::constant && value->constant.is_null();
    defaults_.push_back({row_ + position, is_absent ? value : guard.checked(position, value)});
  }
  plan_random_keys(writer_, TriggerEvent::insert, {&defaults_, 1}, row_);
}

bool RowInserter::insert(EntryQueue& entries, std::span<const Value> values) const {
  Execution& execution = entries.execution();
  check_for_interrupts();
  Value* row = execution.frame() + row_;
  for (size_t i = 0; i < columns_.size(); ++i) row[columns_[i]] = values[i];
  Evaluation evaluation(execution);
  for (const Expression* check : checks_) evaluation(*check);
  evaluation.assign(defaults_);
  if (!writer_.admits(execution, TriggerEvent::insert, nullptr, row, evaluation.arena())) return false;
  writer_.insert(entries, row);
  return true;
}

}  // namespace spillway::sql
