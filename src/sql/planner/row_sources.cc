#include "sql/planner/row_sources.h"

#include <algorithm>

#include "sql/executor/operators/sources.h"
#include "sql/expression/tree.h"
#include "sql/planner/clause.h"

namespace spillway::sql {
namespace {

PlannedQuery plan_series(std::vector<const Expression*> arguments, Planner& planner) {
  if (arguments.size() == 2)
    arguments.push_back(make_constant(TypeId::int4, Value::of_integer(1), planner.arena()));
  const Type type = planner.binder().unify(arguments, "generate_series");
  reject(!is_integer(type), "generate_series over anything but integers");
  auto series = std::make_unique<Series>();
  const Slot slot = series->slot = planner.add_slots(1);
  series->first = planner.fold(arguments[0]);
  series->last = planner.fold(arguments[1]);
  series->step = planner.fold(arguments[2]);
  return {
      std::move(series), slot, {{"generate_series", type.is(TypeId::int8) ? TypeId::int8 : TypeId::int4}}};
}

PlannedQuery plan_unnest(const Expression& array, Planner& planner) {
  auto unnest = std::make_unique<Unnest>();
  const Slot slot = unnest->slot = planner.add_slots(1);
  unnest->array = planner.fold(&array);
  return {std::move(unnest), slot, {{"unnest", array.type.element()}}};
}

}  // namespace

PlannedQuery plan_values(NodeList rows, Planner& planner) {
  const Names none;
  Clause clause(planner, none, "VALUES");
  std::vector<std::vector<const Expression*>> columns(items_of(*rows.front()).size());
  for (const Node* row : rows) {
    const NodeList items = items_of(*row);
    if (items.size() != columns.size())
      fail(sqlstate::syntax_error, "VALUES lists must all be the same length");
    for (size_t i = 0; i < items.size(); ++i) columns[i].push_back(clause.bind(*items[i]));
  }

  PlannedQuery query{.first = planner.add_slots(columns.size())};
  auto values = std::make_unique<Values>();
  values->rows.resize(rows.size());
  for (Slot i = 0; i < columns.size(); ++i) {
    query.columns.push_back({fmt::format("column{}", i + 1), planner.binder().unify(columns[i], "VALUES")});
    for (size_t row = 0; row < rows.size(); ++row)
      values->rows[row].push_back({query.first + i, planner.fold(columns[i][row])});
  }
  query.root = std::move(values);
  return query;
}

PlannedQuery plan_table_function(const PgQuery__RangeFunction& function, Planner& planner) {
  reject(function.ordinality, "WITH ORDINALITY");
  reject(function.is_rowsfrom || function.n_coldeflist > 0, "ROWS FROM or a column definition list");
  const Node& node = *items_of(*function.functions[0]).front();
  reject(node.node_case != PG_QUERY__NODE__NODE_FUNC_CALL, "this expression in FROM");
  const PgQuery__FuncCall& call = *node.func_call;
  reject(call.agg_distinct || call.func_variadic || call.n_agg_order > 0, "this form of call in FROM");

  const Names none;
  Clause clause(planner, none, "functions in FROM");
  std::vector<const Expression*> arguments;
  for (const Node* argument : nodes(call.args, call.n_args)) arguments.push_back(clause.bind(*argument));

  const std::string_view name = last_name(nodes(call.funcname, call.n_funcname));
  if (name == "generate_series" && (arguments.size() == 2 || arguments.size() == 3))
    return plan_series(arguments, planner);
  if (name == "unnest" && arguments.size() == 1 && arguments[0]->type.is_array)
    return plan_unnest(*arguments[0], planner);
  unsupported(fmt::format("this call of {} in FROM", name));
}

}  // namespace spillway::sql
