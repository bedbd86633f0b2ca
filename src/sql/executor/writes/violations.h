// The errors for rows that break a constraint, with the fields that drivers read.
#pragma once

#include "sql/catalog/table.h"
#include "sql/executor/execution.h"

namespace spillway::sql {

[[noreturn]] void fail_not_null(Execution& execution, const Table& table, const Column& column,
                                const Value* row);
[[noreturn]] void fail_check(Execution& execution, const Table& table, const Check& check, const Value* row);
[[noreturn]] void fail_no_partition(Execution& execution, const Table& table, const Value* row);
[[noreturn]] void fail_partition_bounds(Execution& execution, const Table& partition, const Value* row);
[[noreturn]] void fail_unique(Execution& execution, const Table& table, const Index& index, const Value* row);

[[noreturn]] void fail_changed_by_function();

}  // namespace spillway::sql
