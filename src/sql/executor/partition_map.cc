#include "sql/executor/partition_map.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/preload.h"
#include "sql/rows/key_format.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

// Ordered like the keys, except that different keys may have the same.
uint64_t head_of_key(Bytes key) {
  if (key.size() >= sizeof(uint64_t)) return __builtin_bswap64(load<uint64_t>(key.data()));
  uint64_t head = 0;
  for (size_t i = 0; i < sizeof head; ++i)
    head = head << 8 | (i < key.size() ? static_cast<uint8_t>(key[i]) : 0);
  return head;
}

// As std::lower_bound, whose branches the processor would guess wrong at every other step.
size_t count_below(std::span<const uint64_t> ascending, uint64_t wanted) {
  if (ascending.empty()) return 0;
  size_t first = 0;
  for (size_t count = ascending.size(); count > 1; count -= count / 2)
    first += count / 2 & -size_t{ascending[first + count / 2 - 1] < wanted};
  return first + size_t{ascending[first] < wanted};
}

}  // namespace

PartitionMap::PartitionMap(const Schema& schema, const Table& table)
    : table_(table),
      columns_(partition_columns(table)),
      has_lists_(table.partition_key.strategy == PartitionStrategy::list) {
  for (const uint16_t column : columns_) {
    key_.columns.push_back({.column = column, .is_nullable = true});
    fields_.push_back(key_field(table, key_.columns.back()));
  }

  const std::vector<const Table*> by_id = partitions_of(schema, table);
  for (Place position = 0; const Table* partition : by_id) {
    check_for_interrupts();
    partitioned_table_of(schema, *partition);
    for (BoundRange& range : ranges_of(partition->partition_of))
      ranges_.push_back({std::move(range), position});
    ++position;
  }
  std::ranges::sort(ranges_, {}, &Range::begin);
  std::vector<Place> places(by_id.size(), nowhere);
  for (Range& range : ranges_) {
    if (places[range.place] == nowhere) {
      places[range.place] = static_cast<Place>(partitions_.size());
      partitions_.push_back(by_id[range.place]);
      if (schema.omits(*partitions_.back())) omitted_ = places[range.place];
    }
    range.place = places[range.place];
    end_heads_.push_back(head_of_key(range.end));
    beginnings_.push_back({head_of_key(range.begin), range.place});
  }
  if (const auto unbounded = std::ranges::find(places, nowhere); unbounded != places.end()) {
    default_ = static_cast<Place>(partitions_.size());
    partitions_.push_back(by_id[unbounded - places.begin()]);
  }

  for (const Index& index : table.indexes) add_route(index);
}

void PartitionMap::add_route(const Index& index) {
  std::vector<IndexColumn> parts = index.columns;
  if (const Index* primary = table_.primary_key())
    parts.insert(parts.end(), primary->columns.begin(), primary->columns.end());
  Route& route = routes_.emplace_back(Route{.tree = index.tree});
  for (const uint16_t column : columns_) {
    route.parts.push_back(std::ranges::find(parts, column, &IndexColumn::column) - parts.begin());
    route.needed_parts = std::max(route.needed_parts, route.parts.back() + 1);
  }
  for (const Table* partition : partitions_) {
    const Index* copy = inherited_copy(partition->indexes, index.id);
    route.trees.push_back(copy == nullptr ? TreeId{} : copy->tree);
    route.copies.push_back(copy);
  }
}

PartitionMap::Place PartitionMap::place_of(const Table& partition) const {
  const auto found = std::ranges::find(partitions_, partition.id, &Table::id);
  CHECK(found != partitions_.end());
  return static_cast<Place>(found - partitions_.begin());
}

size_t PartitionMap::first_range_ending_after(Bytes key) const {
  const uint64_t head = head_of_key(key);
  const auto first = end_heads_.begin() + static_cast<ptrdiff_t>(count_below(end_heads_, head));
  if (first == end_heads_.end() || *first != head) return first - end_heads_.begin();
  const auto last = std::upper_bound(first, end_heads_.end(), head);
  const auto in_ranges = [&](auto at) { return ranges_.begin() + (at - end_heads_.begin()); };
  return std::partition_point(in_ranges(first), in_ranges(last),
                              [&](const Range& range) { return range.end <= key; }) -
         ranges_.begin();
}

template <typename ValueAt>
std::optional<PartitionMap::Place> PartitionMap::find_values(ValueAt value_at) const {
  std::string key;
  for (size_t i = 0; i < fields_.size(); ++i) {
    const Value value = value_at(i);
    if (value.is_null() && !has_lists_) return default_;
    append_key(fields_[i], value, key);
  }
  const size_t found = first_range_ending_after(key);
  if (found == ranges_.size()) return default_;
  const Beginning& beginning = beginnings_[found];
  return beginning.head < head_of_key(key) || ranges_[found].begin <= key ? beginning.place : default_;
}

std::optional<PartitionMap::Place> PartitionMap::find(const Value* row) const {
  return find_values([&](size_t i) { return row[columns_[i]]; });
}

std::optional<PartitionMap::Place> PartitionMap::find_for_new(const Value* row) const {
  const std::optional<Place> place = find(row);
  if (place == omitted_) return std::nullopt;
  if (guesses_ && place && *place != last_new_.load(std::memory_order_relaxed))
    last_new_.store(*place, std::memory_order_relaxed);
  return place;
}

std::optional<PartitionMap::Place> PartitionMap::find(std::span<const KeyPart> primary_key,
                                                      EvaluationContext& context) const {
  const std::optional<Place> place = find_along(routes_.front(), primary_key, context);
  return place == omitted_ ? std::nullopt : place;
}

std::optional<PartitionMap::Place> PartitionMap::find_along(const Route& route,
                                                            std::span<const KeyPart> parts,
                                                            EvaluationContext& context) const {
  if (parts.size() < route.needed_parts) fail_damaged_row();
  return find_values([&](size_t i) { return parts[route.parts[i]].value->evaluate(context); });
}

const PartitionMap::Route* PartitionMap::route_of(TreeId tree) const {
  const auto found = std::ranges::find(routes_, tree, &Route::tree);
  return found == routes_.end() ? nullptr : &*found;
}

std::optional<TreeId> PartitionMap::tree_for(const KeyHint& hint, EvaluationContext& context) const {
  const Route& route = *route_of(hint.tree);
  const Place place = hint.search.equal.size() >= route.needed_parts
                          ? find_along(route, hint.search.equal, context).value_or(nowhere)
                          : last_new_.load(std::memory_order_relaxed);
  if (place == nowhere || route.trees[place] == TreeId{}) return std::nullopt;
  // The statement needs these when its page has come.
  preload_shared(&partitions_[place]->indexes);
  preload_shared(&partitions_[place]->row_ids);
  preload_shared(&route.copies[place]->kind);
  preload_shared(&route.copies[place]->tree);
  return route.trees[place];
}

bool PartitionMap::select(const KeySearch& search, EvaluationContext& context, Places& places) const {
  places.clear();
  // Whatever its first column, a row with a NULL in a later one lies in the default partition.
  const bool may_have_later_null = std::ranges::any_of(
      std::span(columns_).subspan(1), [&](uint16_t column) { return !table_.columns[column].not_null; });
  bool leaves_bounds = false;
  KeyRanges ranges;
  ranges.compute(search, context);
  for (size_t i = 0; i < ranges.size(); ++i) {
    check_for_interrupts();
    const std::optional<KeyRange> range = ranges.range(i);
    if (range) leaves_bounds |= !add_overlapping(*range, places) || may_have_later_null;
  }
  if (leaves_bounds && default_) places.push_back(*default_);
  std::ranges::sort(places);
  places.erase(std::ranges::unique(places).begin(), places.end());
  return !leaves_bounds || default_;
}

bool PartitionMap::add_overlapping(const KeyRange& range, Places& places) const {
  Bytes reached = range.begin;
  bool has_gap = false;
  for (const Range& bounds : std::span(ranges_).subspan(first_range_ending_after(range.begin))) {
    if (range.end && *range.end <= bounds.begin) break;
    places.push_back(bounds.place);
    has_gap |= reached < bounds.begin;
    reached = bounds.end;
  }
  return !has_gap && range.end && *range.end <= reached;
}

std::vector<BoundRange> PartitionMap::ranges_outside(Place place) const {
  std::vector<BoundRange> outside;
  if (place == default_) {
    for (const Range& range : ranges_) {
      if (outside.empty() || outside.back().end != range.begin) outside.push_back({range.begin});
      outside.back().end = range.end;
    }
    return outside;
  }
  std::string reached;
  for (const Range& range : ranges_) {
    if (range.place != place) continue;
    if (reached < range.begin) outside.push_back({reached, range.begin});
    reached = range.end;
  }
  outside.push_back({reached, "\xff"});
  return outside;
}

}  // namespace spillway::sql
