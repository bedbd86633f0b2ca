// FOR VALUES: reading it, and comparing it with the bounds of a table's other partitions.
#pragma once

#include <string_view>

#include "sql/catalog/schema.h"
#include "sql/catalog/table.h"
#include "sql/executor/execution.h"
#include "sql/parser/ast/definitions.h"

namespace spillway::sql {

// Its expressions are computed once, here.
PartitionBound read_partition_bound(const ast::PartitionBoundDef& written, const Table& table,
                                    Execution& execution);

// Fails with 42P17 if the partition of this name would be empty, or would break PB2 in catalog/partitions.h.
void require_free_bound(const PartitionBound& bound, std::string_view name, const Table& table,
                        const Schema& schema);

}  // namespace spillway::sql
