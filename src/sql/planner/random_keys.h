// Finds the columns that a statement fills with random UUIDs, whose keys need no lookup (W7 in
// table_writer.h).
#pragma once

#include <span>
#include <vector>

#include "sql/executor/writes/table_writer.h"

namespace spillway::sql {

// `rows` are all the ways in which the statement makes a new row for that event. They assign the same columns
// in the same order, in a row that begins at `first`.
void plan_random_keys(TableWriter& writer, TriggerEvent event, std::span<const std::vector<Assignment>> rows,
                      Slot first);

}  // namespace spillway::sql
