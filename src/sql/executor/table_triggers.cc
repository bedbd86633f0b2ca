#include "sql/executor/table_triggers.h"

#include <algorithm>
#include <array>

#include "sql/catalog/user_type.h"
#include "sql/executor/function_runner.h"
#include "sql/executor/operator.h"
#include "sql/executor/session_state.h"
#include "sql/types/composite.h"

namespace spillway::sql {
namespace {

// PostgreSQL does the work of a foreign key in a trigger whose name begins so.
constexpr std::string_view name_of_foreign_keys = "RI_ConstraintTrigger_a";

}  // namespace

TableTriggers::TableTriggers(const Table& table, std::vector<BoundTrigger> triggers)
    : table_(table), triggers_(std::move(triggers)) {
  shape_ = RowShape::encode(row_fields_of(table));
}

void TableTriggers::begin_statement(Execution& execution, TriggerEvent event) const {
  const auto is_for_statement = [](const BoundTrigger& bound) { return !bound.trigger.is_for_rows(); };
  if (std::ranges::none_of(triggers_, is_for_statement)) return;
  TriggerQueue& queue = execution.session().block.triggers();
  for (const BoundTrigger& bound : triggers_) {
    if (!is_for_statement(bound) || !applies(bound, execution, event, nullptr, nullptr)) continue;
    if (queue.begin_writes({this, &bound, event}, execution) && bound.trigger.is_before()) {
      Arena arena;
      fire(bound, event, std::array<Value, 2>(), execution.session(), &execution, arena);
    }
  }
}

bool TableTriggers::before_row(Execution& execution, TriggerEvent event, const Value* old_row, Value* new_row,
                               Arena& arena) const {
  for (const BoundTrigger& bound : triggers_) {
    if (!bound.trigger.is_for_rows() || !bound.trigger.is_before() ||
        !applies(bound, execution, event, old_row, new_row))
      continue;
    const Value result = fire(bound, event, std::array{pack(new_row, arena), pack(old_row, arena)},
                              execution.session(), &execution, arena);
    if (result.is_null()) return false;
    if (new_row == nullptr) continue;
    const Composite changed(result);
    for (size_t i = 0; i < table_.columns.size(); ++i) {
      if (changed.size() != table_.columns.size() ||
          changed.type_of(i).unmodified() != table_.columns[i].type.unmodified()) {
        fail(sqlstate::datatype_mismatch,
             "returned row structure does not match the structure of the triggering table");
      }
      new_row[i] = changed[i];
    }
  }
  return true;
}

size_t TableTriggers::after_row(Execution& execution, TriggerEvent event, const Value* old_row,
                                const Value* new_row) const {
  Arena arena;
  const auto is_wanted_as = [&](const std::string Trigger::* table) {
    return std::ranges::any_of(triggers_, [&](const BoundTrigger& bound) {
      return !(bound.trigger.*table).empty() && bound.trigger.is_for(event);
    });
  };
  TriggerQueue& queue = execution.session().block.triggers();
  if (is_wanted_as(&Trigger::old_table))
    queue.transition_of(table_.id, event)
        .old_rows.push_back({std::string(pack(old_row, arena).bytes())}, queue.place());
  if (is_wanted_as(&Trigger::new_table))
    queue.transition_of(table_.id, event)
        .new_rows.push_back({std::string(pack(new_row, arena).bytes())}, queue.place());
  size_t before_foreign_keys = queue.queued();
  for (const BoundTrigger& bound : triggers_) {
    if (!bound.trigger.is_for_rows() || bound.trigger.is_before() ||
        !applies(bound, execution, event, old_row, new_row))
      continue;
    queue.add_for_row({this, &bound, event, std::string(pack(new_row, arena).bytes()),
                       std::string(pack(old_row, arena).bytes())},
                      execution);
    if (bound.trigger.name < name_of_foreign_keys) before_foreign_keys = queue.queued();
  }
  return before_foreign_keys;
}

Value TableTriggers::fire(const BoundTrigger& bound, TriggerEvent event, std::span<const Value> rows,
                          SessionState& session, Execution* caller, Arena& arena,
                          const TransitionRows& transition) const {
  const TriggerFiring firing{bound.trigger, table_, event, transition};
  return session.functions().call(
      {.function = bound.function, .arguments = rows, .caller = caller, .firing = &firing}, arena);
}

// While it is pending, DDL can change nothing else of the table, nor drop the trigger.
void TableTriggers::fire_deferred(const BoundTrigger& bound, TriggerEvent event, std::array<Value, 2> rows,
                                  SessionState& session, Arena& arena) const {
  const Table* const table = session.catalog.schema()->find<Table>(table_.id);
  // The trigger of a partition may be its table's.
  if (table == nullptr || (table == &table_ && !table->is_partition())) {
    fire(bound, event, rows, session, nullptr, arena);
    return;
  }
  const std::shared_ptr<const Schema> schema = session.catalog.schema();  // The function may run DDL.
  const Trigger* trigger = &bound.trigger;
  for (const Table* holder : {table, schema->find<Table>(table->partition_of.table)}) {
    if (holder == nullptr) continue;
    const auto found = std::ranges::find(holder->triggers, bound.trigger.id, &Trigger::id);
    if (found != holder->triggers.end()) trigger = &*found;
  }
  const TableTriggers present(*table, {});
  for (Value& row : rows) {
    if (row.is_null()) continue;
    const Composite queued(row);
    std::vector<Value> fields;
    for (size_t i = 0; i < table->columns.size(); ++i)
      fields.push_back(queued.field_as(i, table->columns[i].type));
    row = present.pack(fields.data(), arena);
  }
  present.fire({*trigger, bound.function}, event, rows, session, nullptr, arena);
}

bool TableTriggers::applies(const BoundTrigger& bound, Execution& execution, TriggerEvent event,
                            const Value* old_row, const Value* new_row) const {
  if (!bound.trigger.is_for(event) || (event == TriggerEvent::update && !bound.watches_update)) return false;
  if (bound.condition == nullptr) return true;
  const size_t width = table_.columns.size();
  std::vector<Value> both(2 * width);
  if (old_row != nullptr) std::copy_n(old_row, width, both.data());
  if (new_row != nullptr) std::copy_n(new_row, width, both.data() + width);
  Evaluation evaluation(execution);
  evaluation.context().row = both.data();
  return evaluation.holds(bound.condition);
}

Value TableTriggers::pack(const Value* row, Arena& arena) const {
  return row == nullptr ? Value::null()
                        : Composite::pack(RowShape(shape_), {row, table_.columns.size()}, arena);
}

}  // namespace spillway::sql
