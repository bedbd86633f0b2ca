// The methods of TableWriter that pass a row of a partitioned table on to its partition.
#include <algorithm>
#include <memory>
#include <vector>

#include "base/preload.h"
#include "sql/executor/operators/row_lock.h"
#include "sql/executor/partition_map.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"
#include "sql/executor/writes/table_writer.h"
#include "sql/executor/writes/violations.h"
#include "sql/rows/key_format.h"

namespace spillway::sql {

void TableWriter::set_partitions(const PartitionMap& map, std::vector<TableWriter> writers) {
  partition_map_ = &map;
  partitions_ = std::move(writers);
  const Index* const key = table_.primary_key();
  encodes_for_partitions_ = std::ranges::all_of(partitions_, [&](const TableWriter& partition) {
    const Index* const own_key = partition.table_.primary_key();
    return key != nullptr && own_key != nullptr && own_key->columns == key->columns &&
           partition.table_.fields == table_.fields && partition.checks_ == checks_ &&
           partition.required_columns_ == required_columns_;
  });
}

// Among hundreds of partitions, each one's writer has left the processor's cache before it is used again. So
// this one does what is the same for all.
void TableWriter::insert_partitioned(EntryQueue& entries, const Value* row) const {
  const TableWriter& partition = partition_for(entries, row);
  Execution& execution = entries.execution();
  if (!encodes_for_partitions_ || execution.plan().calls_functions) return partition.insert(entries, row);
  for (size_t offset = 0; offset < sizeof partition; offset += cache_line_bytes)
    preload_shared(reinterpret_cast<const char*>(&partition) + offset);
  std::unique_ptr<SqlError> failure;
  try {
    encode_new(execution, row);
  } catch (SqlError& error) {
    failure = std::make_unique<SqlError>(std::move(error));
  }
  if (!failure) return partition.insert_encoded(entries, row);
  partition.check_constraints(execution, row);  // A violation names the partition.
  throw SqlError(std::move(*failure));
}

const TableWriter& TableWriter::partition_for(EntryQueue& entries, const Value* row) const {
  const std::optional<PartitionMap::Place> place = partition_map_->find_for_new(row);
  if (!place) fail_no_partition(entries.execution(), table_, row);
  entries.set_table(*partition_map_->partitions()[*place]);
  return partitions_[*place];
}

const TableWriter& TableWriter::partition_holding(EntryQueue& entries, const Value* row) const {
  const std::optional<PartitionMap::Place> place = partition_map_->find(row);
  if (!place) fail_damaged_row();
  entries.set_table(partitions_[*place].table_);
  return partitions_[*place];
}

bool TableWriter::is_out_of_bounds(const Value* row) const {
  if (partition_map_ == nullptr || is_partitioned_) return false;
  const std::optional<PartitionMap::Place> place = partition_map_->find(row);
  return !place || partition_map_->partitions()[*place] != &table_;
}

void TableWriter::check_bounds(Execution& execution, const Value* row) const {
  if (is_out_of_bounds(row)) fail_partition_bounds(execution, table_, row);
}

TreeId TableWriter::tree_of(const Value* row) const {
  if (!is_partitioned_) return table_.tree;
  const std::optional<PartitionMap::Place> place = partition_map_->find(row);
  if (!place) fail_damaged_row();
  return partitions_[*place].table_.tree;
}

// The triggers for rows are those of the row's partition, which has its table's too.
bool TableWriter::partition_admits(Execution& execution, TriggerEvent event, const Value* old_row,
                                   Value* new_row, Arena& arena) const {
  if (!execution.plan().calls_functions) return true;
  const std::optional<PartitionMap::Place> place =
      partition_map_->find(old_row != nullptr ? old_row : new_row);
  if (!place) return true;  // The write fails.
  if (!partitions_[*place].admits(execution, event, old_row, new_row, arena)) return false;
  // In another partition, a new row would have passed none of its triggers.
  if (old_row == nullptr && partition_map_->find(new_row) != place)
    fail_partition_bounds(execution, partitions_[*place].table_, new_row);
  return true;
}

bool TableWriter::update_partitioned(EntryQueue& entries, Bytes key, const Value* old_row, Value* new_row,
                                     Arena& arena) const {
  const TableWriter& source = partition_holding(entries, old_row);
  if (partition_map_->find(new_row) == place_of(source)) return source.update(entries, key, old_row, new_row);

  // To whoever waits for the row, this is like a change of its primary key (LR2 in operators/row_lock.h).
  const Table& left = source.table_;
  if (!*left.has_moved_rows) *left.has_moved_rows = true;
  if (removal_needs_hold(entries.execution().transaction(), left, key) ||
      !source.references_.from_children.empty())
    entries.execution().session().block.row_shares().acquire(left, key, RowLockMode::update);
  if (!source.admits(entries.execution(), TriggerEvent::erase, old_row, nullptr, arena)) return false;
  source.erase(entries, key, old_row);
  if (!admits(entries.execution(), TriggerEvent::insert, nullptr, new_row, arena)) return false;
  const TableWriter& destination = partition_for(entries, new_row);
  destination.encode_new(entries.execution(), new_row, old_row);
  destination.insert_encoded(entries, new_row);
  entries.flush();  // The row that is locked next may be the one in its way.
  return true;
}

}  // namespace spillway::sql
