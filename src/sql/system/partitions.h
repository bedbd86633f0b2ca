// What pg_catalog says about partitioned tables and their partitions.
#pragma once

#include <string>

#include "sql/catalog/table.h"
#include "sql/executor/execution.h"
#include "sql/expression/binding/routine.h"

namespace spillway::sql::system {

class RowWriter;

void fill_inheritance(RowWriter& writer);
void fill_partitioned_tables(RowWriter& writer);

// What relpartbound holds, and what pg_get_expr makes of that.
std::string bound_handle(const Table& partition);
std::string bound_text(const Table& partition, const Execution& execution);

Routines partition_routines();

}  // namespace spillway::sql::system
