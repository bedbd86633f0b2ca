// Reading the definition of one column.
#pragma once

#include <vector>

#include "sql/catalog/table.h"
#include "sql/parser/nodes.h"

namespace spillway::sql {

struct ColumnDefinition {
  Column column;  // Its sequence, if it has one, still lacks a name and a counter.
  const Node* default_expression = nullptr;
  std::vector<const PgQuery__Constraint*> table_constraints;  // Keys and checks written beside it.
};

ColumnDefinition read_column(const PgQuery__ColumnDef& definition);

}  // namespace spillway::sql
