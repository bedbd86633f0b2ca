// Planning what a write has to check and to do for foreign keys, with all the writes that follow from it.
#pragma once

#include "sql/executor/operators/row_lock.h"
#include "sql/executor/writes/table_writer.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

// What a statement does to the rows of a table.
struct RowWrites {
  bool inserts = false;
  bool deletes = false;
  std::vector<uint16_t> updated_columns = {};
};

// It has every table that is involved locked whenever the plan runs, and gives each writer its triggers.
// It also asks for the rights that the indexes of the first table need.
void plan_foreign_keys(TableWriter& writer, const RowWrites& writes, Planner& planner);

// The lock that UPDATE, or DELETE, takes on a row.
RowLock lock_for_write(const TableSlots& slots, bool deletes, Planner& planner);

}  // namespace spillway::sql
