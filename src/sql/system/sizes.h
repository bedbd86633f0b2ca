// pg_relation_size and its kin. A table's rows lie in the tree of its primary key, so they count for the
// table, and that index has no size of its own. Each tree costs about a thousand page reads at most
// (btree/tree_size.h).
#pragma once

#include "sql/system/functions.h"

namespace spillway::sql::system {

Routines size_routines();

}  // namespace spillway::sql::system
