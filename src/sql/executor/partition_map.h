// PartitionMap finds the partitions of one table that hold a row or a range of keys (journal/partitions.md).
// It is part of a plan, so threads share it.
//   PM1. A partition's place is its position in partitions(): by bounds, with the default partition last.
//   PM2. It stays right for as long as its plan's tables are locked (T2 in catalog/table.h).
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/catalog/partitions.h"
#include "sql/executor/key_search.h"

namespace spillway::sql {

class PartitionMap {
 public:
  using Place = uint32_t;
  using Places = absl::InlinedVector<Place, 8>;

  PartitionMap(const Schema& schema, const Table& table);

  const Table& table() const { return table_; }
  std::span<const Table* const> partitions() const { return partitions_; }
  Place place_of(const Table& partition) const;
  std::optional<Place> default_place() const { return default_; }
  // The partition key as an index, which has no tree (PB1).
  const Index& key() const { return key_; }

  // Nothing if no partition takes the row.
  std::optional<Place> find(const Value* row) const;
  // The same for a row that is being inserted. This and the next find no partition that the schema omits.
  std::optional<Place> find_for_new(const Value* row) const;
  // The same for the row with this whole primary key.
  std::optional<Place> find(std::span<const KeyPart> primary_key, EvaluationContext& context) const;

  // Replaces `places` by those that may hold what a search of key() asks for, ascending. False if it asks
  // for keys that no partition takes.
  bool select(const KeySearch& search, EvaluationContext& context, Places& places) const;
  // The keys that do not belong there. The key must have one column.
  std::vector<BoundRange> ranges_outside(Place place) const;

  // ---- Hints, which are planned for the table's own, empty trees

  bool has_tree(TreeId tree) const { return route_of(tree) != nullptr; }
  // The partition's tree that stands for the hint's. Nothing if that cannot be told.
  std::optional<TreeId> tree_for(const KeyHint& hint, EvaluationContext& context) const;
  // While an INSERT is planned whose partition key, such as now(), is not known before it runs. Its hints
  // then go to the partition of the last new row.
  void guess_from_new_rows() { guesses_ = true; }

 private:
  static constexpr Place nowhere = UINT32_MAX;

  struct Range : BoundRange {
    Place place;
  };

  struct Beginning {
    uint64_t head;
    Place place;
  };

  // For one of the table's indexes.
  struct Route {
    TreeId tree;
    std::vector<size_t> parts;  // Where each column of the partition key is in its entries' keys.
    size_t needed_parts = 0;    // More than there are, if a column is not.
    std::vector<TreeId> trees;  // By place. Zero where a partition has no copy.
    std::vector<const Index*> copies;
  };

  void add_route(const Index& index);
  const Route* route_of(TreeId tree) const;
  std::optional<Place> find_along(const Route& route, std::span<const KeyPart> parts,
                                  EvaluationContext& context) const;
  template <typename ValueAt>
  std::optional<Place> find_values(ValueAt value_at) const;
  size_t first_range_ending_after(Bytes key) const;
  // False if a part of the range lies in no partition's bounds.
  bool add_overlapping(const KeyRange& range, Places& places) const;

  const Table& table_;
  std::vector<KeyField> fields_;
  std::vector<uint16_t> columns_;
  // The first bytes of each range's end. Searching those touches a few lines of the processor's cache.
  std::vector<uint64_t> end_heads_;
  std::vector<Beginning> beginnings_;
  std::vector<Range> ranges_;  // Ascending.
  std::vector<Route> routes_;
  std::optional<Place> default_;
  Place omitted_ = nowhere;
  bool has_lists_;
  bool guesses_ = false;
  mutable std::atomic<Place> last_new_ = nowhere;
  std::vector<const Table*> partitions_;
  Index key_;
};

}  // namespace spillway::sql
