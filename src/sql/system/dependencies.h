// pg_depend. As in PostgreSQL, what a view needs is listed for its rule, and what a default needs for that
// default. pg_dump orders a dump by it.
#pragma once

#include "sql/catalog/table.h"

namespace spillway::sql::system {

class RowWriter;

// A default has no id of its own. This is unique within pg_attrdef, unless ids lie millions apart.
uint32_t oid_of_default(const Table& table, int16_t column_number);

void fill_dependencies(RowWriter& writer);
// A view has one rule, with the view's own OID.
void fill_rules(RowWriter& writer);

}  // namespace spillway::sql::system
