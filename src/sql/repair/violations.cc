#include "sql/repair/violations.h"

#include <re2/re2.h>

#include <functional>
#include <optional>

#include "io/tasks/preemption.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/user_type.h"
#include "sql/executor/owner_scope.h"
#include "sql/planner/table_rules.h"
#include "sql/rows/row_format.h"

namespace spillway::sql {
namespace {

struct RowRule {
  Violation broken(std::string obstacle, const Cursor::Row& row = {}) const {
    return {std::string(row.key),
            std::string(row.value),
            description,
            check,
            std::move(obstacle),
            generation,
            domain};
  }

  std::function<bool(Evaluation&)> holds;
  std::string description;
  ObjectId check{};
  std::vector<Requirement> requirements;  // Its own, so that a missing privilege hinders no other rule.
  std::optional<size_t> generation = {};
  std::optional<size_t> domain = {};
};

auto is_not_false(const Expression* condition) {
  return [condition](Evaluation& evaluate) {
    const Value verdict = evaluate(*condition);
    return verdict.is_true() || verdict.is_null();
  };
}

// A check that reads the clock had to hold only when the value was written.
auto fits_or_has_expired(const Expression* condition, const UserType* domain) {
  return [=](Evaluation& evaluate) {
    try {
      return is_not_false(condition)(evaluate);
    } catch (const SqlError& failure) {
      const auto check = std::ranges::find(domain->checks, failure.constraint, &Check::name);
      if (check == domain->checks.end() || !reads_clock(*check)) throw;
      return true;
    }
  };
}

std::vector<RowRule> plan_row_rules(const Table& table, const RuleChoice& choice, Planner& planner) {
  std::vector<RowRule> rules;
  const auto of_column = [&](std::string_view rule, size_t column) {
    return fmt::format(R"({} of column "{}")", rule, table.columns[column].name);
  };
  const auto add = [&](std::function<bool(Evaluation&)> holds, std::string description, ObjectId check = {}) {
    rules.push_back(
        {std::move(holds), std::move(description), check, std::exchange(planner.plan().requirements, {})});
  };
  for (const size_t column : choice.required) {
    add([column](Evaluation& evaluate) { return !evaluate.context().row[column].is_null(); },
        of_column("NOT NULL", column));
  }
  for (const Check* check : choice.checks) {
    add(is_not_false(plan_check(*check, table, planner)),
        fmt::format(R"(check constraint "{}")", check->name), check->id);
  }
  for (const size_t column : choice.domains) {
    const auto* domain = planner.schema().find<UserType>(table.columns[column].domain);
    if (const Expression* condition = plan_domain_rules(table, column, planner)) {
      add(fits_or_has_expired(condition, domain), of_column("the domain", column));
      rules.back().domain = column;
    }
  }
  for (const size_t column : choice.generations) {
    const Expression* const generation = plan_generation(table, column, planner);
    const RowField field{.type = table.columns[column].type, .is_nullable = true};
    const auto is_current = [=](Evaluation& evaluate) {
      return stored_form(field, evaluate(*generation)) == stored_form(field, evaluate.context().row[column]);
    };
    add(is_current, of_column("the generation expression", column));
    rules.back().generation = column;
  }
  return rules;
}

// Nothing if the row obeys the rule.
std::optional<Violation> judge_row(const RowRule& rule, const Cursor::Row& stored, Evaluation& evaluate) {
  std::string obstacle;
  try {
    if (rule.holds(evaluate)) return std::nullopt;
  } catch (const SqlError& failure) {
    const auto is_of = [&](std::initializer_list<std::string_view> classes) {
      return std::ranges::count(classes, failure.state.code.substr(0, 2)) > 0;
    };
    // Only the node's own state can make another attempt end otherwise.
    if (!failure.raised_code && is_of({"08", "40", "53", "57", "58", "72", "XX"})) throw;
    // These are bad data, a domain's violation, and a function's RAISE.
    if (!failure.raised_code && !is_of({"22", "23", "P0"})) obstacle = failure.message;
  }
  return rule.broken(obstacle, stored);
}

}  // namespace

bool reads_clock(const Check& check) {
  static const LazyRE2 clock = {R"((?i)\b((now|(clock|statement|transaction)_timestamp)\(\))"
                                R"(|(current_(date|timestamp)|localtime(stamp)?)\b))"};
  return RE2::PartialMatch(check.text, *clock);
}

RuleChoice RuleChoice::constraints_of(const Table& table) {
  RuleChoice choice;
  for (const Check& check : table.checks) {
    if (check.is_valid) choice.checks.push_back(&check);
  }
  for (size_t column = 0; column < table.columns.size(); ++column) {
    if (table.columns[column].not_null) choice.required.push_back(column);
    if (table.columns[column].domain != ObjectId{}) choice.domains.push_back(column);
  }
  return choice;
}

std::vector<Violation> find_violations(RepairSession& session, const RuleChoice& choice,
                                       ChangeFeed::Scan rows) {
  const Table& table = session.table();
  const auto check_interrupt = [&] { return session.transaction().check_interrupt(); };
  const io::InterruptScope interruptible(check_interrupt);
  // A rule may call a user's function, even while it is planned.
  const OwnerScope as_owner(session.execution(), table, OwnerScope::Confined::yes);
  ParameterTypes no_parameters{.may_grow = false};
  Planner planner(session.plan(), no_parameters);
  planner.binder().set_case_rules(case_rules_of(session.execution().schema(), table.parent));
  std::vector<RowRule> unbroken = plan_row_rules(table, choice, planner);

  std::vector<Violation> violations;
  std::erase_if(unbroken, [&](const RowRule& rule) {
    try {
      Approvals none;
      session.execution().session().rights.require_all(rule.requirements, none);
      return false;
    } catch (const SqlError& refusal) {
      if (refusal.state != sqlstate::insufficient_privilege) throw;
      violations.push_back(rule.broken(refusal.message));
      return true;
    }
  });
  const RowReader reader(table);
  std::vector<Value> row(table.columns.size());
  for (auto batch = or_fail(rows.next_batch()); !batch.empty() && !unbroken.empty();
       batch = or_fail(rows.next_batch())) {
    try {
      session.execution().finish();  // So that the snapshot of the rules' functions does not grow old.
      session.execution().start(session.plan(), {}, std::nullopt);
    } catch (const SqlError& refusal) {
      if (refusal.state != sqlstate::insufficient_privilege) throw;
      for (const RowRule& rule : unbroken) violations.push_back(rule.broken(refusal.message));
      break;
    }
    for (const Cursor::Row& stored : batch) {
      reader.read(stored.key, stored.value, row.data());
      std::erase_if(unbroken, [&](const RowRule& rule) {
        Evaluation evaluate(session.execution());
        evaluate.context().row = row.data();
        std::optional<Violation> found = judge_row(rule, stored, evaluate);
        if (found) violations.push_back(*found);
        return found.has_value();
      });
    }
  }
  return violations;
}

}  // namespace spillway::sql
