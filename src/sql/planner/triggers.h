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
bool may_change_updated_rows(const Schema& schema, const Table& table);

}  // namespace spillway::sql
