// PartitionScan reads a partitioned table, through a scan of each partition that may hold a wanted row.
//   PS1. Those are chosen each time it starts, so parameters, now() and the outer row of a join all prune.
//   PS2. A partition is opened only when its first row is needed. If the partitions lie in the wanted order,
//        a LIMIT thus leaves the later ones unread.
#pragma once

#include <optional>
#include <vector>

#include "sql/executor/operators/scan.h"
#include "sql/executor/partition_map.h"
#include "sql/rows/index_format.h"

namespace spillway::sql {

struct PartitionScan final : Operator {
  // The order of one of the table's indexes, in which each scan gives its rows.
  struct Order {
    IndexFormat index;
    Direction direction;
    // If all rows of one partition come before all of the next, the default one aside: in which direction.
    std::optional<Direction> of_partitions;
  };

  PartitionScan(TableSlots row_slots, const PartitionMap& its_map) : slots(row_slots), map(its_map) {}

  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override;
  bool is_parallel_safe(Execution& owner) const override;

  TableSlots slots;
  const PartitionMap& map;
  KeySearch search;                    // Of the partition key.
  std::vector<OperatorPointer> scans;  // By place. Null for a partition that constants have ruled out.
  KeyHint entry;                       // Where they begin, in a tree that is left open. It may be empty.
  std::vector<TreeId> entry_trees;     // By place. Zero for a scan that begins elsewhere.
  std::optional<Order> order;
};

}  // namespace spillway::sql
