// The functions that describe the catalog, such as format_type and pg_get_indexdef.
#pragma once

#include "sql/system/compiler.h"

namespace spillway::sql::system {

// Whether a call of it makes a query a catalog query.
bool is_catalog_function(std::string_view name);

// Null if there is no such function here.
const Expression* call_catalog_function(Compiler& compiler, std::string_view name, Expressions arguments);

}  // namespace spillway::sql::system
