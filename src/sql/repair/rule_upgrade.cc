#include "sql/repair/rule_upgrade.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "sql/catalog/engine_errors.h"
#include "sql/catalog/index_withdrawal.h"
#include "sql/catalog/user_type.h"
#include "sql/repair/row_check.h"
#include "sql/repair/violations.h"

namespace spillway::sql {
namespace {

bool is_check_in_doubt(const Check& check) { return check.is_valid && may_have_other_value(check.text); }

RuleChoice rules_in_doubt(const Schema& schema, const Table& table) {
  RuleChoice rules;
  for (const Check& check : table.checks) {
    if (is_check_in_doubt(check)) rules.checks.push_back(&check);
  }
  for (size_t position = 0; position < table.columns.size(); ++position) {
    const Column& column = table.columns[position];
    const UserType* const domain = schema.find<UserType>(column.domain);
    if (domain != nullptr && std::ranges::any_of(domain->checks, is_check_in_doubt))
      rules.domains.push_back(position);
    if (column.is_generated && may_have_other_value(column.default_text))
      rules.generations.push_back(position);
  }
  return rules;
}

// RU1.
void invalidate_check(RepairSession& session, ObjectId table_id, ObjectId check_id) {
  Table table = *session.catalog().schema()->table(table_id);
  const auto check = std::ranges::find(table.checks, check_id, &Check::id);
  if (check == table.checks.end()) return;
  check->is_valid = false;
  if (table.is_partition() && check->inherited_from != ObjectId{})
    invalidate_check(session, table.partition_of.table, check->inherited_from);
  session.store(std::move(table));
}

std::vector<Violation> scan_old_rows(const RebuildTools& tools, ObjectId table) {
  RepairSession session(tools, table);
  ChangeFeed rows = or_fail(session.transaction().follow_tree(session.table().tree));
  session.allow_functions(tools);
  return find_violations(session, rules_in_doubt(*session.catalog().schema(), session.table()),
                         rows.scan({}));
}

std::string describe_violation(const Violation& violation, const Table& table, std::string_view name) {
  if (!violation.obstacle.empty()) {
    return fmt::format(R"(the old rows of table "{}" cannot be checked against {}: {})", name,
                       violation.constraint, violation.obstacle);
  }
  const std::string key = describe_key(table, violation.key, violation.value);
  return fmt::format(R"(a row of an earlier version in table "{}"{}{} breaks {})", name,
                     key.empty() ? "" : " with ", key, violation.constraint);
}

}  // namespace

Status check_rules_again(const RebuildTools& tools, ObjectId table) {
  const std::shared_ptr<const Schema> schema = tools.catalog.current();
  const std::shared_ptr<const Table> listed = schema->table(table);
  if (!listed || listed->is_partitioned() || rules_in_doubt(*schema, *listed).empty()) return {};
  const std::string name = full_name(tools.catalog, *listed);
  Status outcome;
  const Status checked = run_guarded([&] {
    for (const Violation& violation : scan_old_rows(tools, table)) {
      const std::string finding = describe_violation(violation, *listed, name);
      if (!violation.obstacle.empty()) {
        spdlog::warn("{}", finding);  // RU3.
      } else if (violation.check != ObjectId{}) {
        RepairSession session(tools, table);
        invalidate_check(session, table, violation.check);
        session.commit();
        spdlog::warn("{}; the constraint becomes NOT VALID", finding);
      } else {
        outcome = error(Code::invalid_argument, "{}; update or delete such rows", finding);  // RU2.
      }
    }
  });
  if (checked.ok()) return outcome;
  return error(checked.code(), R"(has yet to check the constraints of an earlier version, in table "{}": {})",
               name, checked.message());
}

}  // namespace spillway::sql
