#include "sql/planner/system_relations.h"

#include "sql/executor/operators/sources.h"
#include "sql/executor/operators/streaming.h"
#include "sql/executor/session_state.h"
#include "sql/expression/tree.h"
#include "sql/planner/views.h"

namespace spillway::sql {
namespace {

PlannedQuery plan_view(std::string_view text, Planner& planner) {
  const ViewScope scope(planner, text);
  return plan_query(scope.query(), planner);
}

PlannedQuery scan_computed(const SystemRelation& relation, Planner& planner) {
  planner.note_catalog_read();
  const Slot first = planner.add_slots(relation.columns.size());
  return {std::make_unique<SystemScan>(relation, first), first, relation.columns};
}

// The scan asks only the reader. Without this, anybody's view could hand the verifiers to pg_notify() as soon
// as a superuser read it.
void require_superuser_of_view(Planner& planner) {
  const ViewContext* context = &planner.view_context();
  while (context != nullptr && context->view == nullptr) context = context->outer;
  // Only a superuser meets a requirement that names no privilege.
  if (context != nullptr)
    planner.plan().requirements.push_back({context->view, Privileges::none, context->view});
}

}  // namespace

PlannedQuery plan_system_relation(const SystemRelation& relation, Planner& planner) {
  planner.note_catalog_read();
  if (relation.is_view()) return plan_view(relation.view_text, planner);
  if (relation.name == "pg_authid") require_superuser_of_view(planner);
  PlannedQuery query = scan_computed(relation, planner);
  const Expression* oid = make_constant(TypeId::oid, Value::of_integer(relation.oid), planner.arena());
  query.root = with_projection(std::move(query.root), {{planner.add_slots(1), oid}});
  query.columns.push_back({"tableoid", TypeId::oid});
  return query;
}

std::vector<ResultColumn> describe_view(const SystemRelation& view, const SessionState& session) {
  Plan plan;
  session.set_context_of(plan);
  ParameterTypes none;
  Planner planner(plan, none);
  return plan_view(view.view_text, planner).columns;
}

std::vector<ResultColumn> sequence_columns() {
  return {{"last_value", TypeId::int8}, {"log_cnt", TypeId::int8}, {"is_called", TypeId::boolean}};
}

std::map<std::string, int16_t, std::less<>> column_numbers_of(const Object& relation) {
  std::map<std::string, int16_t, std::less<>> numbers;
  const auto* table = relation.as<Table>();
  const auto add_all = [&](const auto& columns) {
    for (size_t i = 0; i < columns.size(); ++i)
      numbers.emplace(columns[i].name,
                      table != nullptr ? table->number_of_column(i) : static_cast<int16_t>(i + 1));
  };
  if (table != nullptr) add_all(table->columns);
  if (const auto* view = relation.as<StoredView>()) add_all(view->columns);
  if (relation.kind() == ObjectKind::sequence) add_all(sequence_columns());
  return numbers;
}

std::optional<PlannedQuery> plan_transition_table(const ast::ObjectName& name, Planner& planner) {
  const TriggerFiring* firing = planner.firing();
  const ViewContext& view = planner.view_context();
  if (firing == nullptr || !name.schema.empty() || view.outer != nullptr || view.uses != nullptr)
    return std::nullopt;
  const bool is_new = name.name == firing->trigger.new_table;
  if (!is_new && name.name != firing->trigger.old_table) return std::nullopt;
  std::vector<ResultColumn> columns;
  for (const Column& column : firing->table.columns) columns.push_back({column.name, column.type});
  const auto fill = [is_new, columns, trigger = firing->trigger.id](Execution& execution, RowSink& sink) {
    const TriggerFiring* running = execution.session().firing();
    reject(running == nullptr || running->trigger.id != trigger,
           "reading a transition table outside its trigger");
    std::vector<Value> row(columns.size());
    const auto& rows = is_new ? running->transition.new_rows : running->transition.old_rows;
    for (size_t index = 0; index < rows.size(); ++index) {
      check_for_interrupts();
      const std::string packed = rows.at(index).bytes;  // The sink may read the same rows.
      for (size_t i = 0; i < row.size(); ++i)
        row[i] = Composite(Value::of_bytes(packed)).field_as(i, columns[i].type);
      sink.row(row);
    }
  };
  const auto relation = std::make_shared<SystemRelation>(
      SystemRelation{firing->table.parent, planner.arena().copy(name.name), 0, {}, columns, fill});
  planner.plan().computed_relations.push_back(relation);
  return scan_computed(*relation, planner);
}

PlannedQuery plan_sequence_row(const Sequence& sequence, Planner& planner) {
  const auto fill = [&sequence](Execution& execution, RowSink& sink) {
    const Sequence* latest = execution.session().catalog.use_sequence(sequence.id);
    if (latest == nullptr) fail_undefined_table({.name = sequence.name});
    execution.session().catalog.require_kept_name(sequence);
    execution.transaction()
        .observe_others();  // A draw shows that the drawer's earlier transactions have ended.
    const CounterPosition position = latest->counter->position_within(latest->range);
    sink.row(std::array{Value::of_integer(position.value), Value::of_integer(0),
                        Value::of_bool(position.is_spent)});
  };
  const auto relation = std::make_shared<SystemRelation>(SystemRelation{
      sequence.parent, sequence.name, static_cast<uint32_t>(sequence.id), {}, sequence_columns(), fill});
  planner.plan().computed_relations.push_back(relation);
  return scan_computed(*relation, planner);
}

}  // namespace spillway::sql
