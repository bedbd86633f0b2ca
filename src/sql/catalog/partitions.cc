#include "sql/catalog/partitions.h"

#include <span>
#include <utility>

#include "base/bytes.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

// What key_format.cc puts before a value, and in place of a NULL. No range holds a NULL, so the second also
// stands for MAXVALUE.
constexpr char before_bound_value = 1;
constexpr char after_all_values = 2;

std::string key_of_bound(std::span<const BoundValue> values) {
  std::string key;
  for (const BoundValue& value : values) {
    if (value.kind == BoundValue::Kind::minimum) break;
    if (value.kind != BoundValue::Kind::value) return key + after_all_values;
    key.append(1, before_bound_value).append(value.key);
  }
  return key;
}

}  // namespace

std::vector<BoundRange> ranges_of(const PartitionBound& bound) {
  if (!bound.from.empty()) return {{key_of_bound(bound.from), key_of_bound(bound.to)}};
  std::vector<BoundRange> ranges;
  for (const BoundValue& value : bound.listed) {
    const std::string key = key_of_bound({&value, 1});
    advance_past_prefix(ranges.emplace_back(key, key).end);
  }
  std::ranges::sort(ranges, {}, &BoundRange::begin);
  return ranges;
}

std::vector<const Table*> partitions_of(const Schema& schema, const Table& table) {
  std::vector<const Table*> partitions;
  if (!table.is_partitioned()) return partitions;
  for (const Object* dependent : schema.dependents_of(table.id)) {
    const auto* other = dependent->as<Table>();
    if (other != nullptr && other->partition_of.table == table.id) partitions.push_back(other);
  }
  return partitions;
}

const Table& partitioned_table_of(const Schema& schema, const Table& partition) {
  const auto* table = schema.find<Table>(partition.partition_of.table);
  if (table == nullptr || !table->is_partitioned() || table->tree != partition.lock_tree() ||
      !std::ranges::equal(table->columns, partition.columns, {}, &Column::type, &Column::type)) {
    fail(sqlstate::data_corrupted, R"(the definition of partition "{}" is damaged)", partition.name);
  }
  return *table;
}

std::vector<uint16_t> partition_columns(const Table& table) {
  std::vector<uint16_t> positions;
  positions.reserve(table.partition_key.columns.size());
  for (const int16_t number : table.partition_key.columns)
    positions.push_back(static_cast<uint16_t>(table.position_of_column(number).value()));
  return positions;
}

bool sort_alike(const Index& index, const Index& copy) {
  return std::ranges::equal(
      index.columns, copy.columns, [](const IndexColumn& one, const IndexColumn& other) {
        return one.descending == other.descending && one.nulls_first == other.nulls_first;
      });
}

char state_in_partition(const Trigger& trigger, const Table& partition) {
  const InheritedTrigger* own = inherited_copy(partition.inherited_triggers, trigger.id);
  return own == nullptr ? trigger.enabled : own->enabled;
}

std::vector<Trigger> listed_triggers(const Schema& schema, const Table& table) {
  std::vector<Trigger> listed = table.triggers;
  if (!table.is_partition()) return listed;
  for (const Trigger& trigger : partitioned_table_of(schema, table).triggers) {
    const InheritedTrigger* own = inherited_copy(table.inherited_triggers, trigger.id);
    if (own == nullptr) continue;
    Trigger& copy = listed.emplace_back(trigger);
    copy.id = own->id;
    copy.enabled = own->enabled;
  }
  return listed;
}

void require_distinct_triggers(const Table& partition, const Table& table) {
  for (const Trigger& trigger : table.triggers) {
    if (!trigger.is_for_rows() || std::ranges::count(partition.triggers, trigger.name, &Trigger::name) == 0)
      continue;
    fail(sqlstate::duplicate_object, R"(trigger "{}" for relation "{}" already exists)", trigger.name,
         partition.name);
  }
}

bool has_sound_partitioning(const Table& table) {
  const auto& [strategy, columns] = table.partition_key;
  if (table.partition_of.is_leaving && !table.is_partition()) return false;
  if (!table.is_partitioned())
    return columns.empty() && table.partition_of.from.size() == table.partition_of.to.size();
  return (strategy == PartitionStrategy::range || strategy == PartitionStrategy::list) &&
         !table.is_partition() && !columns.empty() && std::ranges::all_of(columns, [&](int16_t number) {
           return table.position_of_column(number).has_value();
         });
}

}  // namespace spillway::sql
