// Making a table's stored rows and indexes agree with its new definition.
//   M1. It reads the latest rows under the table's exclusive lock, whatever the isolation level.
//   M2. Its memory is bounded: what it writes goes through a Sorter, and so arrives in key order.
//   M3. Adding a column touches no row, unless each row needs a value of its own.
#pragma once

#include "sql/planner/planner.h"

namespace spillway::sql {

// `old` is null for a new table. Gives `table` the trees, backfills and row ids that it lacks.
void migrate(Execution& execution, const Table* old, Table& table, Planner& planner);

// Destroys the trees of a table and of its indexes.
void drop_trees(Transaction& transaction, const Table& table);

}  // namespace spillway::sql
