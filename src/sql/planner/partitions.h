// A partitioned table is planned as one table, with its own columns and indexes. These functions then repeat
// the result for each partition, which binds nothing anew (journal/partitions.md).
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "sql/executor/operators/row_lock.h"
#include "sql/executor/partition_map.h"
#include "sql/planner/access_path.h"

namespace spillway::sql {

// For a partitioned table or a partition. The plan keeps it.
PartitionMap& use_partition_map(const Table& table, Plan& plan);

// For a path that has no alternatives.
OperatorPointer make_partition_scan(const TableSlots& slots, std::string_view alias, const AccessPath& path,
                                    Planner& planner);

// The same lock, which can also take the rows of the table's partitions. Call it before the scan is made.
RowLock with_partitions(RowLock lock, Planner& planner);

// By place, each partition's copies of the table's arbiters. Without a target, all its unique indexes count.
std::vector<std::vector<const Index*>> arbiters_of_partitions(const PartitionMap& map,
                                                              std::span<const Index* const> arbiters,
                                                              bool has_target);

}  // namespace spillway::sql
