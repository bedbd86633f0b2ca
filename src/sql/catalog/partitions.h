// A partitioned table and its partitions in the catalog (docs/internals/sql-storage.md).
//   PB1. A row's partition key is that of an ascending index on the key's columns, with room for NULL. Bounds
//        are ranges of such keys, so one comparison of bytes serves all types, and lists as well as ranges.
//   PB2. No two partitions of a table overlap, and one at most is the default.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "sql/catalog/schema.h"
#include "sql/catalog/table.h"

namespace spillway::sql {

struct BoundRange {
  std::string begin;
  std::string end;  // The first key after it.
};

// Ascending. The default partition has none.
std::vector<BoundRange> ranges_of(const PartitionBound& bound);

// By id. Empty unless the table is partitioned.
std::vector<const Table*> partitions_of(const Schema& schema, const Table& table);

// Fails with XX001 unless the partition fits its table (T4 in table.h).
const Table& partitioned_table_of(const Schema& schema, const Table& partition);

// Positions, which hold in the partitions too.
std::vector<uint16_t> partition_columns(const Table& table);

// Among a partition's indexes, checks or foreign keys, its copy of one of its table's. Null if it has none.
template <typename Parts>
auto* inherited_copy(Parts& parts, ObjectId original) {
  const auto found =
      std::ranges::find_if(parts, [&](const auto& part) { return part.inherited_from == original; });
  return found == parts.end() ? nullptr : &*found;
}

// A partition's own index is adopted as a copy whichever way it sorts.
bool sort_alike(const Index& index, const Index& copy);

// As pg_trigger.tgenabled, for a row trigger of the partition's table.
char state_in_partition(const Trigger& trigger, const Table& partition);

// Those that the catalog shows: the table's own, and copies of those that it inherits but has in another
// state, so that a dump keeps that.
std::vector<Trigger> listed_triggers(const Schema& schema, const Table& table);

// A partition has its table's triggers for rows without any copy. Fails with 42710 if one of its own has the
// name of such a one, since both would fire.
void require_distinct_triggers(const Table& partition, const Table& table);

// For a record that is read or written.
bool has_sound_partitioning(const Table& table);

}  // namespace spillway::sql
