// Which columns of a table a view cannot do without.
#pragma once

#include <cstdint>

#include "sql/catalog/stored_view.h"
#include "sql/executor/plan.h"

namespace spillway::sql {

enum class ColumnNeed : uint8_t {
  none,      // At most it reads the whole row, as in to_jsonb(t), which follows the table's columns.
  by_place,  // It does not name the column, but tells the fields of the table's row type by their places.
  by_name,
};

// For a view whose dependencies list the column. It binds the query in `scratch`, which has a schema.
ColumnNeed need_of_column(const StoredView& view, ObjectAddress column, Plan& scratch);

}  // namespace spillway::sql
