// Making a table's stored rows and indexes agree with its new definition (docs/guide/schema-changes.md).
//   MG1. It goes by the latest rows, whatever the isolation level.
//   MG2. It reads no row unless there is an index to build or a constraint to check, and rewrites none unless
//        the primary key changes or each row needs a value of its own. Whatever it does with rows, it does
//        online.
#pragma once

#include "sql/ddl/row_conversion.h"

namespace spillway::sql {

// How a statement changes a table that exists.
struct Alteration {
  std::string_view command;
  const Table& old;
  std::span<const ColumnOrigin> origins;  // One for each column of the new table.
  LockMode final_mode;                    // In which the table is locked afterwards, at the least.
  // Of those that are dropped or altered, to be taken with that lock (V6 in catalog_view.h).
  std::vector<ExternalLock> sequences = {};
  ChangeFeed* salvaged_rows = nullptr;  // If set, the old rows come from this feed, which is used up.
};

// These give `table` the trees, the fields and the row ids that it lacks.
void create_storage(Execution& execution, Table& table);
// The caller has locked the table in mode `alter`. An index without a tree is built.
void migrate(Execution& execution, const Alteration& alteration, Table& table, Planner& planner);

}  // namespace spillway::sql
