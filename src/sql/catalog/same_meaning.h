// Whether somebody who has read one schema understands rows that are read by a later one.
#pragma once

#include "sql/catalog/schema.h"

namespace spillway::sql {

// The table is one of `now`. True if its name and those of its partitions meant the same tables then, and if
// each column that it had then is still there, with its name, and with values that are written the same way.
bool has_kept_meaning(const Table& table, const Schema& then, const Schema& now);

}  // namespace spillway::sql
