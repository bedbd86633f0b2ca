#include "sql/repair/violations.h"

#include "sql/catalog/engine_errors.h"
#include "sql/executor/owner_scope.h"
#include "sql/planner/table_rules.h"
#include "sql/rows/row_format.h"

namespace spillway::sql {
namespace {

struct RowRule {
  const Expression* condition;
  std::string description;
};

std::vector<RowRule> plan_row_rules(const Table& table, Planner& planner) {
  std::vector<RowRule> rules;
  for (const Check& check : table.checks) {
    if (check.is_valid)
      rules.push_back(
          {plan_check(check, table, planner), fmt::format(R"(check constraint "{}")", check.name)});
  }
  for (size_t column = 0; column < table.columns.size(); ++column) {
    if (const Expression* condition = plan_domain_rules(table, column, planner))
      rules.push_back({condition, fmt::format(R"(the domain of column "{}")", table.columns[column].name)});
  }
  return rules;
}

// Empty if there is none.
std::string broken_constraint(RepairSession& session, std::span<const RowRule> rules, const Value* row) {
  for (size_t position = 0; const Column& column : session.table().columns) {
    if (row[position++].is_null() && column.not_null)
      return fmt::format(R"(NOT NULL of column "{}")", column.name);
  }
  Evaluation evaluate(session.execution());
  evaluate.context().row = row;
  for (const auto& [condition, description] : rules) {
    try {
      const Value verdict = evaluate(*condition);
      if (!verdict.is_true() && !verdict.is_null()) return description;
    } catch (const SqlError& failure) {
      // Bad data and violations, as domains raise them.
      if (!failure.state.code.starts_with("22") && !failure.state.code.starts_with("23")) throw;
      return description;
    }
  }
  return {};
}

}  // namespace

std::optional<Violation> find_violation(RepairSession& session, ChangeFeed::Scan rows) {
  const Table& table = session.table();
  ParameterTypes no_parameters{.may_grow = false};
  Planner planner(session.plan(), no_parameters);
  planner.binder().set_case_rules(case_rules_of(session.execution().schema(), table.parent));
  const std::vector<RowRule> rules = plan_row_rules(table, planner);
  std::optional<OwnerScope> as_owner;  // A check may call setval.
  if (std::ranges::any_of(rules, [](const RowRule& rule) { return rule.condition->depends_on.is_volatile; }))
    as_owner.emplace(session.execution(), table, OwnerScope::Confined::yes);

  const RowReader reader(table);
  std::vector<Value> row(table.columns.size());
  for (auto batch = or_fail(rows.next_batch()); !batch.empty(); batch = or_fail(rows.next_batch())) {
    for (const auto& [key, value] : batch) {
      reader.read(key, value, row.data());
      std::string constraint = broken_constraint(session, rules, row.data());
      if (!constraint.empty()) return Violation{std::string(key), std::move(constraint)};
    }
  }
  return std::nullopt;
}

}  // namespace spillway::sql
