// One SELECT over the catalog, compiled. It joins by nested loops, in the order that was written.
#pragma once

#include <optional>
#include <vector>

#include "sql/system/evaluation.h"

namespace spillway::sql::system {

using ExpressionList = std::vector<const Expression*>;

struct SortKey {
  const Expression* value;
  bool descending = false;
  bool nulls_first = false;
};
using Ordering = std::vector<SortKey>;

// An item of FROM.
struct Source {
  std::string alias;
  Query query;
  Slot first_slot = 0;
  bool is_outer = false;
  ExpressionList join_conditions;
  std::vector<std::string> using_columns;  // Without a table's name, these mean the left side's.
  ExpressionList filters;                  // The parts of WHERE that need no later source.
};

// row_number() OVER (PARTITION BY ... ORDER BY ...).
struct RowNumbering {
  Ordering partition;
  Ordering order;
  Slot slot = 0;
};

struct Select {
  SharedRows run(Evaluation& evaluation) const;

  ExpressionList preconditions;  // The parts of WHERE that need no source.
  std::vector<Source> sources;
  bool is_grouped = false;
  Ordering group_keys;
  const Expression* having = nullptr;
  std::optional<RowNumbering> numbering;
  ExpressionList outputs;
  bool distinct = false;
  Ordering order;
  const Expression* offset = nullptr;
  const Expression* limit = nullptr;
};

Row key_values(Evaluation& evaluation, const Ordering& ordering);
// Compares the first values of two rows, one for each key.
int compare_keys(const Ordering& ordering, const Row& left, const Row& right);
// Rows with equal keys keep their order, so a query without ORDER BY keeps that of its source.
void sort_rows(Rows& rows, const Ordering& ordering);

}  // namespace spillway::sql::system
