#include "sql/planner/triggers.h"

#include <algorithm>
#include <vector>

#include "sql/catalog/partitions.h"
#include "sql/catalog/references.h"
#include "sql/catalog/schema.h"
#include "sql/expression/records.h"
#include "sql/expression/tree.h"
#include "sql/planner/table_rules.h"

namespace spillway::sql {
namespace {

struct DefinedTrigger {
  const Trigger* trigger;
  const Table* table;
};

// Those that are enabled, in the order in which they fire.
std::vector<DefinedTrigger> triggers_of(const Planner& planner, const Table& table) {
  const bool is_replica = planner.is_replica();
  std::vector<DefinedTrigger> found;
  for (const Trigger& trigger : table.triggers) {
    if (fires_in_state(trigger.enabled, is_replica) && !(trigger.is_for_rows() && table.is_partitioned()))
      found.push_back({&trigger, &table});
  }
  if (!table.is_partition()) return found;
  const Table& whole = partitioned_table_of(planner.schema(), table);
  for (const Trigger& trigger : whole.triggers) {
    if (trigger.is_for_rows() && fires_in_state(state_in_partition(trigger, table), is_replica))
      found.push_back({&trigger, &whole});
  }
  std::ranges::sort(
      found, {}, [](const DefinedTrigger& each) { return std::tie(each.trigger->name, each.trigger->id); });
  return found;
}

}  // namespace

std::shared_ptr<const TableTriggers> plan_triggers(const Table& table, std::span<const TriggerEvent> events,
                                                   std::span<const uint16_t> updated_columns,
                                                   Planner& planner) {
  std::vector<BoundTrigger> bound;
  for (const auto& [trigger, defined_on] : triggers_of(planner, table)) {
    if (std::ranges::none_of(events, [&](TriggerEvent event) { return trigger->is_for(event); })) continue;
    const auto* function = planner.schema().find<StoredFunction>(trigger->function);
    if (function == nullptr)
      fail(sqlstate::undefined_function, R"(the function of trigger "{}" is gone)", trigger->name);
    const auto is_watched = [&](uint16_t column) {
      return std::ranges::count(trigger->columns, defined_on->number_of_column(column)) > 0;
    };
    bound.push_back({*trigger, *function, nullptr,
                     trigger->columns.empty() || std::ranges::any_of(updated_columns, is_watched)});
    if (!trigger->condition.empty())
      bound.back().condition = planner.fold(planner.note_stored_code(
          bind_trigger_condition(StoredExpression(trigger->condition).node(), table, planner)));
  }
  if (bound.empty()) return nullptr;
  planner.plan().calls_functions = true;
  for (const BoundTrigger& each : bound) {
    planner.plan().used_by_stored_code.insert(&each.function);
    planner.plan().needs_view |= each.function.volatility == Volatility::stable;
  }
  return std::make_shared<TableTriggers>(table, std::move(bound));
}

bool may_change_updated_rows(const Planner& planner, const Table& table) {
  return std::ranges::any_of(triggers_of(planner, table), [](const DefinedTrigger& each) {
    return each.trigger->is_before() && each.trigger->is_for_rows() &&
           each.trigger->is_for(TriggerEvent::update);
  });
}

DomainGuard::DomainGuard(const Table& table, TriggerEvent event, Planner& planner)
    : table_(table), arena_(planner.arena()) {
  const auto needs_check = [](const Column& column) {
    return column.domain != ObjectId{} && !column.is_generated;
  };
  const auto sees_new_rows = [&](const DefinedTrigger& each) {
    const Trigger& trigger = *each.trigger;
    // An update may move a row to another partition.
    return trigger.is_before() && trigger.is_for_rows() &&
           (trigger.is_for(event) || (table.is_partitioned() && trigger.is_for(TriggerEvent::insert)));
  };
  const auto has_triggers = [&](const Table* each) {
    return std::ranges::any_of(triggers_of(planner, *each), sees_new_rows);
  };
  if (std::ranges::none_of(table.columns, needs_check)) return;
  if (!has_triggers(&table) && std::ranges::none_of(partitions_of(planner.schema(), table), has_triggers))
    return;
  planner.without_marking([&] {
    for (const Column& column : table.columns) {
      rules_.push_back(
          needs_check(column)
              ? plan_domain_rules(column.domain, make_column(0, column.type, column.name, arena_), planner)
              : nullptr);
      rules_.back() = planner.fold(rules_.back());
    }
  });
}

const Expression* DomainGuard::checked(size_t column, const Expression* value,
                                       const Expression* given) const {
  const bool fits = rules_.empty() || rules_[column] == nullptr ||
                    (given != nullptr && ObjectId{given->domain} == table_.columns[column].domain);
  return fits ? value : make_checked(value, rules_[column], arena_);
}

}  // namespace spillway::sql
