// The methods of Planner that note which privileges a statement needs.
#include <algorithm>

#include "sql/catalog/index_withdrawal.h"
#include "sql/catalog/partitions.h"
#include "sql/executor/function_runner.h"
#include "sql/expression/tree.h"
#include "sql/planner/names.h"
#include "sql/planner/planner.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

Requirement& requirement_in(Plan& plan, RequirementId id) {
  return plan.requirements.at(static_cast<size_t>(id) - 1);
}

// RU5 in repair/rule_upgrade.h.
void require_current_values(const Schema& schema, const Requirement& use, int16_t number) {
  const auto* table = use.object->as<Table>();
  if (table == nullptr || use.privilege != Privileges::select) return;
  const std::optional<size_t> position = table->position_of_column(number);
  if (!position) return;
  const Column& column = table->columns[*position];
  const auto is_outdated_in = [&](const Table* partition) {
    return std::ranges::any_of(partition->columns,
                               [&](const Column& own) { return own.is_outdated && own.name == column.name; });
  };
  if (!column.is_generated) return;
  if (table->is_partitioned() ? std::ranges::none_of(partitions_of(schema, *table), is_outdated_in)
                              : !column.is_outdated)
    return;
  fail_outdated_column(*table, column);
}

}  // namespace

RequirementId Planner::require(const Object& object, Privileges privilege, Requirement::Columns by) {
  plan_.requirements.push_back({&object, privilege, view_context_.view, by});
  return static_cast<RequirementId>(plan_.requirements.size());
}

void Planner::require_on_columns(const Table& table, Privileges privilege, std::span<const size_t> columns) {
  const RequirementId requirement = require(table, privilege, Requirement::Columns::listed_or_any);
  for (const size_t position : columns) require_column(requirement, table.number_of_column(position));
}

void Planner::require_column(RequirementId requirement, int16_t number) {
  if (view_context_.uses == nullptr)
    require_current_values(schema(), requirement_in(plan_, requirement), number);
  std::vector<int16_t>& columns = requirement_in(plan_, requirement).columns;
  const auto place = std::ranges::lower_bound(columns, number);
  if (place == columns.end() || *place != number) columns.insert(place, number);
}

void Planner::note_read(const NamedValue& column) {
  mark_used(*column.value);
  if (column.reading != RequirementId::none) require_column(column.reading, column.column_number);
}

void Planner::note_slots_of(RequirementId reading, Slot first) {
  if (reading != RequirementId::none) readings_.push_back({reading, first, add_slots(0)});
}

void Planner::require_update_of(Slot slot) {
  for (const auto& [reading, first, end] : readings_) {
    check_for_interrupts();
    if (slot < first || slot >= end) continue;
    const Requirement read = requirement_in(plan_, reading);
    plan_.requirements.push_back({read.object, Privileges::update, read.view, read.by});
  }
}

const Expression* Planner::note_stored_code(const Expression* code) {
  static constexpr std::string_view need_no_rights[] = {"clock_timestamp", "gen_random_uuid", "random",
                                                        "uuid_generate_v4"};
  sql::visit(*code, [&](const Expression& node) {
    if (const StoredCall* call = StoredCall::of(node)) {
      plan_.used_by_stored_code.insert(&call->function());
    } else if (node.stability > Stability::stable && std::ranges::count(need_no_rights, node.name) == 0) {
      plan_.used_by_stored_code.insert(nullptr);
    }
    return true;
  });
  return code;
}

// Only for a name with a qualifier, since the search path has no namespace that the user may not use.
void Planner::require_usage_of(std::string_view name_space) const {
  const std::optional<ObjectId> id = plan_.search_path.find_namespace(schema(), name_space);
  if (const Namespace* space = id ? schema().find<Namespace>(*id) : nullptr)
    plan_.requirements.push_back({space, Privileges::usage});
}

}  // namespace spillway::sql
