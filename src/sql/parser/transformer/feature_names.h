// What a user would call a construct that is refused, from what the library calls it.
#pragma once

#include <string>

#include "sql/parser/transformer/raw_tree.h"

namespace spillway::sql {

// "CREATE TRIGGER", or "TABLESAMPLE".
std::string feature_name(const RawNode& node);
// "MATERIALIZED VIEW".
std::string feature_name(PgQuery__ObjectType object);
// "SET STORAGE".
std::string feature_name(PgQuery__AlterTableType action);

}  // namespace spillway::sql
