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

PlannedQuery plan_values(ast::List<ast::Exprs> rows, Planner& planner) {
  const Names none;
  Clause clause(planner, none, "VALUES");
  std::vector<std::vector<const Expression*>> columns(rows.front().size());
  for (const ast::Exprs row : rows) {
    for (size_t i = 0; i < row.size(); ++i) columns[i].push_back(clause.bind(row[i]));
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

PlannedQuery plan_union(const ast::SetOperation& operation, Planner& planner) {
  std::array sides{plan_operand(*operation.left, planner), plan_operand(*operation.right, planner)};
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

PlannedQuery plan_table_function(const ast::FunctionRef& function, Planner& planner) {
  reject(function.with_ordinality, "WITH ORDINALITY");
  reject(!function.call->is<ast::FunctionCall>(), "this expression in FROM");
  const ast::FunctionCall& call = *function.call->as<ast::FunctionCall>();
  reject(call.distinct || !call.order_by.empty(), "this form of call in FROM");

  const Names none;
  Clause clause(planner, none, "functions in FROM");
  std::vector<const Expression*> arguments;
  for (const ast::Expr& argument : call.arguments) arguments.push_back(clause.bind(argument));

  const std::string_view name = call.name.name;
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
