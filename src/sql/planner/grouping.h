// Grouping plans the aggregates and GROUP BY of one query.
#pragma once

#include <vector>

#include "sql/executor/operators/aggregation.h"
#include "sql/planner/from_clause.h"

namespace spillway::sql {

class Grouping {
 public:
  Grouping(const FromClause& from, Planner& planner) : from_(from), planner_(planner) {}

  // For the clauses that may hold aggregates to add theirs.
  std::vector<Aggregate>& aggregates() { return aggregates_; }
  void add_key(const Expression* key);
  void add_output_as_key(const Expression* output);
  bool is_needed() const { return !aggregates_.empty() || !keys_.empty(); }
  bool has_keys() const { return !keys_.empty(); }
  bool holds_aggregate(const Expression& expression) const;
  // Those in which it leaves each group.
  std::vector<Slot> slots() const;

  // The same value, computed from a group instead of a row. Fails with 42803 if it cannot be.
  const Expression* over_groups(const Expression& expression);

  // The reverse. Null if the value needs an aggregate.
  const Expression* over_rows(const Expression& expression) const;
  std::vector<const Expression*> keys() const;

  // Rows that give the same minima and maxima as all do. Null unless that is all that is wanted, and indexes
  // hold them in order.
  OperatorPointer read_only_extremes(Expressions pushed) const;
  OperatorPointer plan(OperatorPointer rows);
  Estimate estimate(const RowRequest& of_rows) const;

 private:
  const Assignment* find_key(const Expression& expression) const;
  bool is_determined_by_keys(const SlotOrigin& origin) const;
  std::vector<AccessPath> paths_to_extremes(Expressions pushed) const;

  const FromClause& from_;
  Planner& planner_;
  std::vector<Assignment> keys_;
  std::vector<Aggregate> aggregates_;
};

}  // namespace spillway::sql
