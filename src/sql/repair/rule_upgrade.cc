#include "sql/repair/rule_upgrade.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "sql/catalog/engine_errors.h"
#include "sql/repair/row_check.h"
#include "sql/repair/violations.h"

namespace spillway::sql {
namespace {

RuleChoice rules_in_doubt(const Table& table) {
  RuleChoice rules = RuleChoice::constraints_of(table);
  rules.required.clear();
  std::erase_if(rules.checks, [](const Check* check) { return reads_clock(*check); });  // RU4.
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

// RU2 and RU3.
bool holds_up_the_upgrade(const Violation& violation, const UpgradeStage& stage) {
  if (violation.generation) return violation.obstacle.empty() || stage.has_old_expressions;
  return violation.domain && violation.obstacle.empty() && stage.has_old_expressions;
}

// RU3 and RU5. The table may have been altered since the scan, so columns go by their numbers.
void mark_columns(const RebuildTools& tools, const Table& scanned, std::span<const Violation> violations,
                  const UpgradeStage& stage) {
  std::set<int16_t> outdated;
  std::set<int16_t> unchecked;
  for (const Violation& violation : violations) {
    const std::optional<size_t> column = violation.generation ? violation.generation : violation.domain;
    if (!column) continue;
    if (!holds_up_the_upgrade(violation, stage)) {
      unchecked.insert(scanned.number_of_column(*column));
    } else if (violation.generation) {
      outdated.insert(scanned.number_of_column(*column));
    }
  }
  if (outdated.empty() && unchecked.empty() && std::ranges::none_of(scanned.columns, &Column::is_outdated))
    return;
  RepairSession session(tools, scanned.id);
  Table table = session.table();
  bool has_changed = false;
  for (size_t position = 0; Column & column : table.columns) {
    const int16_t number = table.number_of_column(position++);
    has_changed |= std::exchange(column.is_outdated, outdated.contains(number)) != outdated.contains(number);
    has_changed |=
        std::exchange(column.is_unchecked, unchecked.contains(number)) != unchecked.contains(number);
  }
  if (!has_changed) return;
  session.store(std::move(table));
  session.commit();
}

struct ScannedTable {
  Table table;
  std::vector<Violation> violations;
};

ScannedTable scan_old_rows(const RebuildTools& tools, ObjectId table) {
  RepairSession session(tools, table);
  ChangeFeed rows = or_fail(session.transaction().follow_tree(session.table().tree));
  session.allow_functions(tools);
  return {session.table(), find_violations(session, rules_in_doubt(session.table()), rows.scan({}))};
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
  if (!listed || listed->is_partitioned() || rules_in_doubt(*listed).empty()) return {};
  const std::string name = full_name(tools.catalog, *listed);
  Status outcome;
  const Status checked = run_guarded([&] {
    const auto [scanned, violations] = scan_old_rows(tools, table);
    mark_columns(tools, scanned, violations, stage);
    for (const Violation& violation : violations) {
      const std::string finding = describe_violation(violation, scanned, name);
      if (violation.check != ObjectId{}) {
        RepairSession session(tools, table);
        invalidate_check(session, table, violation.check);
        session.commit();
        spdlog::warn("{}; the constraint becomes NOT VALID", finding);
      } else if (!holds_up_the_upgrade(violation, stage)) {
        spdlog::warn("{}", finding);  // RU3.
      } else if (!violation.obstacle.empty()) {
        outcome = error(Code::invalid_argument, "{}; let the table's owner compute it, or drop the column",
                        finding);
      } else {
        outcome = error(Code::invalid_argument, "{}; update or delete such rows", finding);  // RU2.
      }
    }
  });
  if (checked.ok()) return outcome;
  return error(checked.code(), R"(has yet to check the constraints of an earlier version, in table "{}": {})",
               name, checked.message());
}

std::vector<std::string> describe_unchecked_columns(const Catalog& catalog) {
  std::vector<std::string> notes;
  for (const auto schema = catalog.current(); const Table* table : schema->tables()) {
    for (const Column& column : table->columns) {
      if (!column.is_unchecked) continue;
      notes.push_back(
          fmt::format(R"(rows of an earlier version in table "{}" may break the {} of column "{}". {})",
                      full_name(catalog, *table), column.is_generated ? "definition" : "domain", column.name,
                      column.is_generated ? "Drop the column and add it again to compute them anew"
                                          : "An UPDATE that sets the column to itself checks them. Then end "
                                            "this note by giving it its type again with ALTER COLUMN"));
    }
  }
  return notes;
}

}  // namespace spillway::sql
