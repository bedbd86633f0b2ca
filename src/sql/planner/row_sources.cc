#include "sql/planner/row_sources.h"

#include <array>

#include "sql/executor/function_runner.h"
#include "sql/executor/operators/sources.h"
#include "sql/executor/operators/streaming.h"
#include "sql/expression/arrays.h"
#include "sql/expression/records.h"
#include "sql/expression/tree.h"
#include "sql/planner/clause.h"
#include "sql/planner/set_calls.h"

namespace spillway::sql {
namespace {

// Empty unless a user's function has one OUT parameter, and that has a name.
std::string_view name_of_sole_output(const Expression& call) {
  const StoredCall* stored = StoredCall::of(call);
  if (stored == nullptr) return {};
  if (call.type == TypeId::record) {
    fail(sqlstate::syntax_error, R"(a column definition list is required for functions returning "record")");
  }
  const std::vector<FunctionParameter>& parameters = stored->function().parameters;
  const auto output = std::ranges::find_if(parameters, &FunctionParameter::is_output);
  return output == parameters.end() ? std::string_view() : output->name;
}

// In FROM alone, unnest(a, b) stands for unnest(a) beside unnest(b).
std::vector<const Expression*> bind_calls(const ast::Expr& written, Clause& clause) {
  const auto* call = written.as<ast::FunctionCall>();
  if (call == nullptr || call->name.name != "unnest" || !call->name.schema.empty() ||
      call->arguments.size() < 2) {
    return {clause.bind_value(written)};
  }
  std::vector<const Expression*> values;
  for (const ast::Expr& array : call->arguments) {
    ast::FunctionCall single = *call;
    single.arguments = {&array, 1};
    values.push_back(clause.bind_value(ast::Expr{{&single}}));
  }
  return values;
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
    const uint32_t domain = common_domain(columns[i]);
    query.columns.push_back({.name = fmt::format("column{}", i + 1),
                             .type = planner.binder().unify(columns[i], "VALUES"),
                             .domain = domain});
    for (size_t row = 0; row < rows.size(); ++row) {
      values->rows[row].push_back({query.first + i, planner.fold(columns[i][row])});
    }
  }
  query.root = std::move(values);
  return query;
}

PlannedQuery plan_union(const ast::SetOperation& operation, Planner& planner) {
  PlannedQuery left = plan_operand(*operation.left, planner);
  return align_for_union(std::move(left), plan_operand(*operation.right, planner), planner).concatenated();
}

PlannedQuery UnionSides::concatenated() && {
  std::vector<OperatorPointer> inputs;
  inputs.push_back(std::move(left));
  inputs.push_back(std::move(right));
  return {concatenate(std::move(inputs)), first, std::move(columns)};
}

UnionSides align_for_union(PlannedQuery left, PlannedQuery right, Planner& planner) {
  std::array sides{std::move(left), std::move(right)};
  const size_t width = sides[0].columns.size();
  if (sides[1].columns.size() != width) {
    fail(sqlstate::syntax_error, "each UNION query must have the same number of columns");
  }

  UnionSides query{.first = planner.add_slots(width)};
  std::array<std::vector<Assignment>, 2> outputs;
  for (Slot i = 0; i < width; ++i) {
    const auto value_in = [&](const PlannedQuery& side) {
      if (side.untyped[i] != nullptr) return side.untyped[i];
      const ResultColumn& column = side.columns[i];
      return with_domain(make_column(side.first + i, column.type, column.name, planner.arena()),
                         column.domain, planner.arena());
    };
    std::array values{value_in(sides[0]), value_in(sides[1])};
    const uint32_t domain = common_domain(values);
    query.columns.push_back({.name = sides[0].columns[i].name,
                             .type = planner.binder().unify(values, "UNION"),
                             .domain = domain});
    for (const size_t side : {0, 1}) outputs[side].push_back({query.first + i, planner.fold(values[side])});
  }
  query.left = with_projection(std::move(sides[0].root), outputs[0]);
  query.right = with_projection(std::move(sides[1].root), outputs[1]);
  return query;
}

PlannedQuery plan_table_function(const ast::FunctionRef& function, Planner& planner) {
  const Names none;
  SetCalls sets(planner);
  Clause clause(planner, none, "functions in FROM");
  clause.allow(sets);
  const std::vector<const Expression*> values = bind_calls(*function.call, clause);

  NamedValues outputs;
  const bool takes_alias = values.size() == 1 && !function.alias.name.empty();
  std::vector<Assignment> assignments;
  for (const Expression* value : values) {
    if (!sets.empty() && value->kind != ExpressionKind::column) {
      fail(sqlstate::feature_not_supported, "set-returning functions must appear at top level of FROM");
    }
    const std::string_view output = name_of_sole_output(sets.empty() ? *value : sets.first_call());
    if (sets.empty() && value->type.is(TypeId::record)) {  // It must be called once, not once for each field.
      assignments.push_back({planner.add_slots(1), planner.fold(value)});
      value = make_column(assignments.back().slot, value->type, value->name, planner.arena());
    }
    const std::vector<CompositeField> fields =
        value->type.is(TypeId::record) ? planner.binder().fields_in(*value) : std::vector<CompositeField>();
    for (size_t i = 0; i < fields.size(); ++i)
      outputs.push_back({std::string(fields[i].name), make_field(value, i, fields[i].type, planner.arena())});
    if (!fields.empty()) continue;
    const std::string name = ast::column_name({function.call});
    // In PostgreSQL these functions have an OUT parameter, which names the column.
    const bool is_named_value = name.starts_with("json") && name.find("_array_elements") != std::string::npos;
    outputs.push_back({is_named_value                     ? "value"
                       : !output.empty()                  ? std::string(output)
                       : name == "pg_partition_ancestors" ? "relid"
                       : takes_alias                      ? std::string(function.alias.name)
                                                          : name,
                       value});
  }
  if (function.with_ordinality) {
    outputs.push_back({"ordinality", sets.empty()
                                         ? make_constant(TypeId::int8, Value::of_integer(1), planner.arena())
                                         : sets.ordinality()});
  }

  PlannedQuery query{.first = planner.add_slots(outputs.size())};
  for (const NamedValue& output : outputs) {
    assignments.push_back(
        {query.first + static_cast<Slot>(query.columns.size()), planner.fold(output.value)});
    query.columns.push_back(output.describe());
  }
  query.root = with_projection(sets.empty() ? one_empty_row() : sets.plan(), std::move(assignments));
  return query;
}

}  // namespace spillway::sql
