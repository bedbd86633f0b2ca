// Finding and binding the triggers that a write may fire. Those for the rows of a partitioned table fire as
// if each of its partitions had them.
#pragma once

#include <memory>
#include <span>

#include "sql/executor/table_triggers.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

// Null if none is for any of the events. The columns are the positions that an UPDATE sets.
std::shared_ptr<const TableTriggers> plan_triggers(const Table& table, std::span<const TriggerEvent> events,
                                                   std::span<const uint16_t> updated_columns,
                                                   Planner& planner);

// Whether an UPDATE may change columns that it does not set.
bool may_change_updated_rows(const Planner& planner, const Table& table);

// A writer checks domains after the BEFORE triggers. Those must not see, and mend or skip, a value that
// breaks one, so where there are any it is checked as it is assigned too.
class DomainGuard {
 public:
  DomainGuard(const Table& table, TriggerEvent event, Planner& planner);

  // `given` is the value before its conversion. If it has the domain, it may be the NULL of an outer join.
  const Expression* checked(size_t column, const Expression* value, const Expression* given = nullptr) const;

 private:
  const Table& table_;
  Arena& arena_;
  std::vector<const Expression*> rules_;  // By column, and over its value alone. Empty without such triggers.
};

}  // namespace spillway::sql
