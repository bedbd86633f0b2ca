#include "sql/planner/clause.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/executor/query.h"
#include "sql/expression/tree.h"
#include "sql/planner/select.h"
#include "sql/planner/session_functions.h"

namespace spillway::sql {
namespace {

NodeList name_if_star(const Node& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_COLUMN_REF) return {};
  const NodeList name = nodes(node.column_ref->fields, node.column_ref->n_fields);
  return name.back()->node_case == PG_QUERY__NODE__NODE_A_STAR ? name : NodeList();
}

}  // namespace

const Expression* Clause::bind_condition(const Node* node) {
  return node == nullptr ? nullptr : planner_.binder().require(bind(*node), TypeId::boolean, title_);
}

NamedValues Clause::bind_targets(NodeList targets) {
  NamedValues bound;
  for (const Node* node : targets) {
    const PgQuery__ResTarget& target = *node->res_target;
    if (const NodeList star = name_if_star(*target.val); !star.empty()) {
      expand_star(star, bound);
    } else {
      const Expression* value = bind(*target.val);
      const auto source = std::ranges::find(names_.columns(), value, &NamedValue::value);
      bound.push_back(source == names_.columns().end() ? NamedValue{.value = value} : *source);
      bound.back().name = is_given(target.name) ? target.name : default_column_name(*target.val);
    }
    limit_list(bound.size(), "target lists");
  }
  return bound;
}

void Clause::expand_star(NodeList name, NamedValues& targets) {
  reject(name.size() > 2, "a star qualified by a schema");
  if (name.size() == 1 && names_.empty())
    fail(sqlstate::syntax_error, "SELECT * with no tables specified is not valid");
  for (const NamedValue& column : names_.columns(string_of(*name.front()))) {
    planner_.mark_used(*column.value);
    targets.push_back(column);
  }
}

const Expression* Clause::column(std::string_view table, std::string_view name) {
  if (const NamedValue* found = names_.find(table, name)) {
    planner_.mark_used(*found->value);
    return found->value;
  }
  for (const Names* outer : planner_.enclosing_names()) {
    reject(outer->find(table, name) != nullptr, "a correlated subquery");
  }
  if (table.empty()) {
    reject(names_.has_table(name), "a reference to a whole row");
    fail(sqlstate::undefined_column, R"(column "{}" does not exist)", name);
  }
  if (!names_.has_table(table))
    fail(sqlstate::undefined_table, R"(missing FROM-clause entry for table "{}")", table);
  fail(sqlstate::undefined_column, "column {}.{} does not exist", table, name);
}

const Expression* Clause::aggregate(const AggregateCall& call) {
  if (aggregates_ == nullptr)
    fail(sqlstate::grouping_error, "aggregate functions are not allowed in {}", title_);
  limit_list(aggregates_->size(), "the aggregates of a query");
  auto known = std::ranges::find_if(*aggregates_,
                                    [&](const Aggregate& other) { return equivalent(other.call, call); });
  if (known == aggregates_->end()) known = aggregates_->insert(known, {call, planner_.add_slots(1)});
  const std::string shown = call.argument->depends_on.none() ? "*" : to_string(*call.argument);
  return make_column(known->slot, call.type, fmt::format("{}({})", call.name, shown), planner_.arena());
}

PlannedSubquery Clause::subquery(const PgQuery__SelectStmt& select) {
  limit_list(planner_.plan().subqueries.size(), "the subqueries of a statement");
  planner_.enclosing_names().push_back(&names_);
  const absl::Cleanup leave = [&] { planner_.enclosing_names().pop_back(); };
  PlannedQuery query = plan_query(select, planner_);
  auto& owned = planner_.plan().subqueries.emplace_back(
      std::make_unique<InnerQuery>(std::move(query.root), query.first));
  PlannedSubquery planned{owned.get(), {}};
  for (const ResultColumn& column : query.columns) planned.column_types.push_back(column.type);
  return planned;
}

const Expression* Clause::function(std::string_view name, Expressions arguments) {
  return bind_session_function(name, arguments, planner_);
}

}  // namespace spillway::sql
