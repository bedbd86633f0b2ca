#include "sql/planner/partitions.h"

#include <algorithm>
#include <memory>
#include <numeric>
#include <optional>
#include <utility>

#include "sql/catalog/engine_errors.h"
#include "sql/executor/operators/partition_scan.h"
#include "sql/expression/tree.h"
#include "sql/planner/indexes.h"

namespace spillway::sql {
namespace {

const Index& copy_in(const Table& partition, const Index& index) {
  const Index* copy = inherited_copy(partition.indexes, index.id);
  if (copy == nullptr || copy->columns.size() != index.columns.size())
    fail(sqlstate::data_corrupted, R"(partition "{}" lacks its part of index "{}")", partition.name,
         index.name);
  return *copy;
}

// Those that the conditions leave which need no parameter, no clock and no other table.
PartitionMap::Places prune_by_constants(const PartitionMap& map, const TableSlots& slots,
                                        Conditions conditions, Planner& planner) {
  std::erase_if(conditions, [&](const Expression* condition) {
    return condition->depends_on.parameters || !is_safe_to_look_ahead(*condition) ||
           reads_column(*condition, [&](Slot slot) { return slot < slots.first || slot >= slots.key(); });
  });
  Arena results;
  const TimeContext unused_time;
  StatementCache cache;
  EvaluationContext context{.arena = &results, .time = &unused_time, .cache = &cache};
  PartitionMap::Places places;
  map.select(search_of(planner, slots, conditions, map.key()), context, places);
  return places;
}

// Nothing unless the index, after the columns that the path fixes, goes on with the partition key.
std::optional<Direction> direction_of_partitions(const PartitionMap& map, const AccessPath& path) {
  if (map.table().partition_key.strategy != PartitionStrategy::range) return std::nullopt;
  std::vector<IndexColumn> parts = path.index->columns;
  if (const Index* primary = map.table().primary_key())
    parts.insert(parts.end(), primary->columns.begin(), primary->columns.end());
  const std::vector<KeyPart>& equal = path.search.equal;
  auto next = parts.begin() + (std::ranges::find(equal, true, &KeyPart::is_list) - equal.begin());
  std::optional<bool> descends;
  for (const IndexColumn& key : map.key().columns) {
    if (std::ranges::count(parts.begin(), next, key.column, &IndexColumn::column) > 0) continue;
    if (next == parts.end() || next->column != key.column ||
        descends.value_or(next->descending) != next->descending)
      return std::nullopt;
    descends = next++->descending;
  }
  return descends.value_or(false) == (path.direction == Direction::backward) ? Direction::forward
                                                                             : Direction::backward;
}

// An index that is the partition's alone may be better than the table's, unless rows have to be merged.
// So may the copy of an index that is `hidden` in the whole table. Copies of a GIN index need not have the
// same terms, or any, so each partition sees to its own.
bool wants_own_path(const Table& whole, std::span<const ObjectId> hidden, const Table& partition,
                    const AccessPath& path, const Schema& schema) {
  const bool is_hidden = path.index != nullptr && schema.hides(copy_in(partition, *path.index));
  if (is_hidden && path.ordered_keys > 0)
    fail(Status(Code::conflict, "the index is newer than the transaction's snapshot"));
  const auto is_its_own = [&](const Index& index) {
    const auto original = std::ranges::find(whole.indexes, index.inherited_from, &Index::id);
    return index.is_inverted || original == whole.indexes.end() ||
           std::ranges::count(hidden, original->id) > 0;
  };
  return is_hidden || path.is_inverted() ||
         (path.ordered_keys == 0 && !path.has_unique_keys() &&
          std::ranges::any_of(partition.indexes, is_its_own));
}

// One index's keys may have room for NULL while its copy's have none.
void fit_search(KeySearch& search, const Table& partition, const Index& index) {
  const auto field_at = [&](size_t part) {
    const size_t own = index.columns.size();
    return key_field(partition,
                     part < own ? index.columns[part] : partition.primary_key()->columns.at(part - own));
  };
  for (size_t part = 0; part < search.equal.size(); ++part) search.equal[part].field = field_at(part);
  if (search.ranged) search.ranged = field_at(search.equal.size());
  for (FurtherBound& further : search.further_bounds)
    further.field = field_at(search.equal.size() + further.distance);
  for (KeySearch& one : search.any_of) fit_search(one, partition, index);
}

}  // namespace

PartitionMap& use_partition_map(const Table& table, Plan& plan) {
  const Table& whole = table.is_partition() ? partitioned_table_of(*plan.schema, table) : table;
  for (const std::shared_ptr<PartitionMap>& map : plan.partition_maps) {
    if (map->table().id == whole.id) return *map;
  }
  PartitionMap& map = *plan.partition_maps.emplace_back(std::make_shared<PartitionMap>(*plan.schema, whole));
  for (const Index& index : whole.indexes) {
    if (index.is_simple() || !index.is_valid) continue;
    const IndexFormat format = use_index_format(whole, index, plan);
    for (const Table* partition : map.partitions()) {
      const Index& copy = copy_in(*partition, index);
      if (copy.is_inverted != index.is_inverted) {
        use_index_format(*partition, copy, plan);
        continue;
      }
      plan.index_formats.try_emplace(&copy, *partition, copy, format.keys(), format.predicate());
    }
  }
  return map;
}

OperatorPointer make_partition_scan(const TableSlots& slots, std::string_view alias, const AccessPath& path,
                                    Planner& planner) {
  Plan& plan = planner.plan();
  const PartitionMap& map = use_partition_map(*slots.table, plan);
  Conditions conditions = path.is_inverted() ? Conditions() : path.searched;
  conditions.insert(conditions.end(), path.remaining.begin(), path.remaining.end());

  auto all = std::make_unique<PartitionScan>(slots, map);
  all->search = search_of(planner, slots, conditions, map.key());
  all->entry = path.hint().cut_down_to(is_safe_to_look_ahead);
  if (path.ordered_keys > 0)
    all->order.emplace(plan.format_of(*slots.table, *path.index), path.direction,
                       direction_of_partitions(map, path));
  all->scans.resize(map.partitions().size());
  all->entry_trees.resize(map.partitions().size());

  const size_t hints = plan.hints.size();
  AccessPath repeated = path;
  std::vector<ObjectId> hidden;
  for (const Index& index : slots.table->indexes) {
    if (planner.schema().hides(index)) hidden.push_back(index.id);
  }
  for (const PartitionMap::Place place : prune_by_constants(map, slots, conditions, planner)) {
    check_for_interrupts();
    const Table& partition = *map.partitions()[place];
    if (planner.schema().omits(partition)) continue;
    const TableSlots its_slots{&partition, slots.first};
    if (wants_own_path(*slots.table, hidden, partition, path, planner.schema())) {
      all->scans[place] =
          make_scan(its_slots, alias, choose_access_path(planner, its_slots, {conditions}), planner);
      continue;
    }
    if (path.index != nullptr) {
      repeated.index = &copy_in(partition, *path.index);
      fit_search(repeated.search, partition, *repeated.index);
      all->entry_trees[place] = repeated.index->tree;
    }
    all->scans[place] = make_scan(its_slots, alias, repeated, planner);
  }
  // One hint for the table finds its partition when the parameters are known. Those of the scans would
  // fetch from all partitions.
  plan.hints.resize(hints);
  planner.hint(path.hint());
  return all;
}

RowLock with_partitions(RowLock lock, Planner& planner) {
  const TableSlots slots = lock.slots();
  if (!slots.table->is_partitioned()) return lock;
  const PartitionMap& map = use_partition_map(*slots.table, planner.plan());
  for (const IndexColumn& part : map.key().columns) planner.mark_used(slots.first + part.column);
  lock.extend_to(map, planner.schema());
  return lock;
}

std::vector<std::vector<const Index*>> arbiters_of_partitions(const PartitionMap& map,
                                                              std::span<const Index* const> arbiters,
                                                              bool has_target) {
  std::vector<std::vector<const Index*>> by_place;
  for (const Table* partition : map.partitions()) {
    std::vector<const Index*>& own = by_place.emplace_back();
    for (const Index& index : partition->indexes) {
      if (has_target ? std::ranges::count(arbiters, index.inherited_from, &Index::id) > 0 : index.is_unique())
        own.push_back(&index);
    }
  }
  return by_place;
}

}  // namespace spillway::sql
