// Choosing how to read one table: by a whole unique key if the conditions give one, and otherwise by cost.
#pragma once

#include <span>
#include <vector>

#include "sql/executor/operators/scan.h"
#include "sql/executor/term_search.h"
#include "sql/expression/order_key.h"
#include "sql/planner/cost.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

struct AccessPath {
  bool has_unique_keys() const;
  bool finds_one_row() const;
  bool is_inverted() const { return terms.index != nullptr; }
  // Where it will begin to read. It is empty if that is not one place in an index.
  KeyHint hint() const;

  const Index* index = nullptr;
  KeySearch search;
  Direction direction = Direction::forward;
  size_t ordered_keys = 0;  // As in Estimate.
  bool depends_on_outer_row = false;
  Conditions searched;
  Conditions remaining;
  // In place of all the above: a path for each part of an OR.
  Expressions parts = {};
  std::vector<AccessPath> alternatives = {};
  std::optional<TreeId> row_tree = {};   // For hint().
  std::vector<OrderKey> merged_by = {};  // If the order comes from merging the ranges of its list.
  bool is_empty = false;                 // No row can pass the conditions.
  TermSearch terms = {};  // In place of `index` and `search`. All that is searched also remains.
};

// Any other table that the conditions name has its row in the frame when the scan starts.
AccessPath choose_access_path(Planner& planner, const TableSlots& slots, const RowRequest& request);
// Of that path.
Estimate estimate_access(Planner& planner, const TableSlots& slots, const RowRequest& request);
// Whether that path finds one row at most. It needs no estimate.
bool fixes_unique_key(Planner& planner, const TableSlots& slots, Expressions conditions);

// What the conditions ask of a key on these columns of the table. It need not have such an index.
KeySearch search_of(Planner& planner, const TableSlots& slots, Expressions conditions, const Index& key);

// Whether it reads a secondary index, and then the row of each entry.
bool fetches_rows(const TableSlots& slots, const AccessPath& path, const Planner& planner);

OperatorPointer make_scan(const TableSlots& slots, std::string_view alias, const AccessPath& path,
                          Planner& planner);

}  // namespace spillway::sql
