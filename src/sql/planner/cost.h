// The cost model. Its unit is about a nanosecond of the processor's time (journal/cost-based-planner.md).
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "sql/executor/operators/streaming.h"
#include "sql/expression/expression.h"
#include "sql/expression/order_key.h"
#include "sql/expression/tree.h"

namespace spillway::sql {

using Conditions = std::vector<const Expression*>;

namespace cost {
inline constexpr double descent = 700;  // To one key, or to the start of a range.
inline constexpr double scanned_row = 60;
inline constexpr double fetched_row = 550;       // By an entry of a secondary index.
inline constexpr double neighbouring_row = 200;  // The same, if the index has the order of the table.
inline constexpr double row_with_terms = 200;    // By an inverted index, which has that order too.
// Reading all of a table conflicts with every writer under SERIALIZABLE, and the table may hold any number of
// the transaction's own rows, which no estimate counts. So an index wins even on a small table.
inline constexpr double whole_table = 100'000;
inline constexpr double passed_row = 20;
inline constexpr double hashed_row = 200;
inline constexpr double hash_probe = 80;
inline constexpr double spilled_row = 120;  // Written to a partition of a hash join, and read again.
inline constexpr double sorted_row = 800;   // With the risk that the sort spills.
inline constexpr double row_of_top_sort = 60;
inline constexpr double subquery_start = 600;
inline constexpr double merged_range = 3000;  // A scan of its own, and its first rows.
}  // namespace cost

// More seldom fit into a statement's memory.
inline constexpr double most_hashed_rows = 700'000;
// Where no lookup can stand in for a hash table that finds no room, more rows get a join that can spill.
inline constexpr double most_hashed_rows_without_fallback = 10'000;

inline constexpr size_t all_keys = SIZE_MAX;

// What the reader of some rows wants of them.
struct RowRequest {
  bool is_limited() const { return window.count != nullptr; }

  Expressions conditions = {};           // These must be applied. The rest is only for choosing a plan.
  std::span<const OrderKey> order = {};  // The reader sorts as far as the rows do not come in this order.
  RowWindow window = {};                 // It stops after these.
  bool counts_groups = false;            // Rows with the same keys of the order count as one.
};

struct Estimate {
  double rows = 1;
  double startup = 0;  // The cost until the first row.
  double total = 0;
  size_t ordered_keys = 0;  // How many leading keys of the requested order the rows follow.
};

inline bool same_order(std::span<const OrderKey> left, std::span<const OrderKey> right) {
  return std::ranges::equal(left, right, [](const OrderKey& one, const OrderKey& other) {
    return one.descending == other.descending && one.nulls_first == other.nulls_first &&
           equivalent(*one.value, *other.value);
  });
}

// LIMIT 1.
inline RowWindow first_row_only() {
  static constexpr Expression one{.type = TypeId::int8, .constant = Value::of_integer(1)};
  return {&one};
}

}  // namespace spillway::sql
