// Making sure that a partition holds only rows that belong there, after its bounds have been set or narrowed.
#pragma once

#include <string>

#include "sql/catalog/table.h"
#include "sql/executor/execution.h"

namespace spillway::sql {

// Fails with 23514 and the message unless that is so, by the session's schema. It asks the partition's
// checks, then an index that begins with the partition key, and only then reads all rows, which it does
// online. `lock` is what keeps the partition's writers out. It is taken exclusively, as late as can be, if it
// is needed.
void require_rows_in_bounds(const Table& partition, TreeId lock, Execution& execution,
                            const std::string& message);

}  // namespace spillway::sql
