#include "sql/planner/row_sources.h"

#include <algorithm>
#include <array>

#include "sql/executor/operators/sources.h"
#include "sql/executor/operators/streaming.h"
#include "sql/expression/tree.h"
#include "sql/planner/clause.h"

namespace spillway::sql {
namespace {

PlannedQuery plan_series(std::vector<const Expression*> arguments, Planner& planner) {
  if (arguments.size() == 2) {
    arguments.push_back(make_constant(TypeId::int4, Value::of_integer(1), planner.arena()));
  }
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

PlannedQuery plan_unnest(Expressions arrays, Planner& planner) {
  auto unnest = std::make_unique<Unnest>();
  PlannedQuery query{.first = planner.add_slots(arrays.size())};
  for (const Expression* array : arrays) {
    unnest->arrays.push_back({query.first + static_cast<Slot>(query.columns.size()), planner.fold(array)});
    query.columns.push_back({"unnest", array->type.element()});
  }
  query.root = std::move(unnest);
  return query;
}

}  // namespace

PlannedQuery plan_values(NodeList rows, Planner& planner) {
  const Names none;
  Clause clause(planner, none, "VALUES");
  std::vector<std::vector<const Expression*>> columns(items_of(*rows.front()).size());
  for (const Node* row : rows) {
    const NodeList items = items_of(*row);
    if (items.size() != columns.size()) {
      fail(sqlstate::syntax_error, "VALUES lists must all be the same length");
    }
    for (size_t i = 0; i < items.size(); ++i) columns[i].push_back(clause.bind(*items[i]));
  }

  PlannedQuery query{.first = planner.add_slots(columns.size())};
  auto values = std::make_unique<Values>();
  values->rows.resize(rows.size());
  for (Slot i = 0; i < columns.size(); ++i) {
    query.columns.push_back({fmt::format("column{}", i + 1), planner.binder().unify(columns[i], "VALUES")});
    for (size_t row = 0; row < rows.size(); ++row) {
      values->rows[row].push_back({query.first + i, planner.fold(columns[i][row])});
    }
  }
  query.root = std::move(values);
  return query;
}

PlannedQuery plan_union(const PgQuery__SelectStmt& select, Planner& planner) {
  std::array sides{plan_operand(*select.larg, planner), plan_operand(*select.rarg, planner)};
  const size_t width = sides[0].columns.size();
  if (sides[1].columns.size() != width) {
    fail(sqlstate::syntax_error, "each UNION query must have the same number of columns");
  }

  PlannedQuery query{.first = planner.add_slots(width)};
  std::array<std::vector<Assignment>, 2> outputs;
  for (Slot i = 0; i < width; ++i) {
    const auto value_in = [&](const PlannedQuery& side) {
      if (side.untyped[i] != nullptr) return side.untyped[i];
      return make_column(side.first + i, side.columns[i].type, side.columns[i].name, planner.arena());
    };
    std::array values{value_in(sides[0]), value_in(sides[1])};
    query.columns.push_back({sides[0].columns[i].name, planner.binder().unify(values, "UNION")});
    for (const size_t side : {0, 1}) outputs[side].push_back({query.first + i, planner.fold(values[side])});
  }
  std::vector<OperatorPointer> inputs;
  for (const size_t side : {0, 1}) {
    inputs.push_back(with_projection(std::move(sides[side].root), outputs[side]));
  }
  query.root = concatenate(std::move(inputs));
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
  if (name == "generate_series" && (arguments.size() == 2 || arguments.size() == 3)) {
    return plan_series(arguments, planner);
  }
  const auto is_array = [](const Expression* argument) { return argument->type.is_array; };
  if (name == "unnest" && !arguments.empty() && std::ranges::all_of(arguments, is_array)) {
    return plan_unnest(arguments, planner);
  }
  unsupported(fmt::format("this call of {} in FROM", name));
}

}  // namespace spillway::sql
