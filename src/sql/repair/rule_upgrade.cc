#include "sql/repair/rule_upgrade.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "sql/catalog/engine_errors.h"
#include "sql/repair/row_check.h"
#include "sql/repair/violations.h"

namespace spillway::sql {
namespace {

// A domain's function may read a table that has changed since, and RU2 would then wait for ever. So domains
// are judged only where that can find something.
RuleChoice rules_in_doubt(const Table& table, const UpgradeStage& stage) {
  RuleChoice rules = RuleChoice::constraints_of(table);
  rules.required.clear();
  std::erase_if(rules.checks, [](const Check* check) { return reads_clock(*check); });  // RU4.
  if (!stage.has_old_expressions) rules.domains.clear();
  for (size_t position = 0; position < table.columns.size(); ++position) {
    if (table.columns[position].is_generated) rules.generations.push_back(position);
  }
  return rules;
}

// RU1 and RU3.
void invalidate_check(RepairSession& session, ObjectId table_id, ObjectId check_id) {
  Table table = *session.catalog().schema()->table(table_id);
  const auto check = std::ranges::find(table.checks, check_id, &Check::id);
  if (check == table.checks.end()) return;
  check->is_valid = false;
  if (table.is_partition() && check->inherited_from != ObjectId{})
    invalidate_check(session, table.partition_of.table, check->inherited_from);
  session.store(std::move(table));
}

// RU5.
void mark_outdated(const RebuildTools& tools, const Table& listed, const std::set<std::string>& names) {
  const auto is_as_wanted = [&](const Column& column) {
    return column.is_outdated == names.contains(column.name);
  };
  if (std::ranges::all_of(listed.columns, is_as_wanted)) return;
  RepairSession session(tools, listed.id);
  Table table = session.table();
  for (Column& column : table.columns) column.is_outdated = names.contains(column.name);
  session.store(std::move(table));
  session.commit();
}

// RU3.
bool withholds_column(const Violation& violation, const UpgradeStage& stage) {
  return violation.generation && (violation.obstacle.empty() || stage.has_old_expressions);
}

void mark_outdated(const RebuildTools& tools, const Table& table, std::span<const Violation> violations,
                   const UpgradeStage& stage) {
  std::set<std::string> names;
  for (const Violation& violation : violations) {
    if (withholds_column(violation, stage)) names.insert(table.columns.at(*violation.generation).name);
  }
  mark_outdated(tools, table, names);
}

struct ScannedTable {
  Table table;
  std::vector<Violation> violations;
};

ScannedTable scan_old_rows(const RebuildTools& tools, ObjectId table, const UpgradeStage& stage) {
  RepairSession session(tools, table);
  ChangeFeed rows = or_fail(session.transaction().follow_tree(session.table().tree));
  session.allow_functions(tools);
  return {session.table(), find_violations(session, rules_in_doubt(session.table(), stage), rows.scan({}))};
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

Status check_rules_again(const RebuildTools& tools, ObjectId table, const UpgradeStage& stage) {
  const std::shared_ptr<const Table> listed = tools.catalog.current()->table(table);
  if (!listed || listed->is_partitioned() || rules_in_doubt(*listed, stage).empty()) return {};
  const std::string name = full_name(tools.catalog, *listed);
  Status outcome;
  const Status checked = run_guarded([&] {
    const auto [scanned, violations] = scan_old_rows(tools, table, stage);
    mark_outdated(tools, scanned, violations, stage);
    for (const Violation& violation : violations) {
      const std::string finding = describe_violation(violation, scanned, name);
      if (violation.check != ObjectId{}) {
        RepairSession session(tools, table);
        invalidate_check(session, table, violation.check);
        session.commit();
        spdlog::warn("{}; the constraint becomes NOT VALID", finding);
      } else if (!violation.obstacle.empty() && withholds_column(violation, stage)) {
        outcome = error(Code::invalid_argument, "{}; let the table's owner compute it, or drop the column",
                        finding);
      } else if (!violation.obstacle.empty()) {
        spdlog::warn("{}", finding);  // RU3.
      } else {
        outcome = error(Code::invalid_argument, "{}; update or delete such rows", finding);  // RU2.
      }
    }
  });
  if (checked.ok()) return outcome;
  return error(checked.code(), R"(has yet to check the constraints of an earlier version, in table "{}": {})",
               name, checked.message());
}

Status release_outdated_columns(const RebuildTools& tools) {
  return run_guarded([&] {
    // Each further round needs a table that has meanwhile been made like a marked one.
    for (bool has_found_any = true; std::exchange(has_found_any, false);) {
      for (const auto schema = tools.catalog.current(); const Table* table : schema->tables()) {
        has_found_any |= std::ranges::any_of(table->columns, &Column::is_outdated);
        mark_outdated(tools, *table, std::set<std::string>());
      }
    }
  });
}

}  // namespace spillway::sql
