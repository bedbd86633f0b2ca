// Grouping plans the aggregates and GROUP BY of one query.
#pragma once

#include <set>
#include <vector>

#include "sql/executor/operators/aggregation.h"
#include "sql/planner/from_clause.h"

namespace spillway::sql {

// GROUPING(), for Grouping::over_groups() to resolve.
const Expression* make_grouping_call(Expressions keys, Arena& arena);

class Grouping {
 public:
  Grouping(const FromClause& from, Planner& planner) : from_(from), planner_(planner) {}

  // For the clauses that may hold aggregates to add theirs.
  std::vector<Aggregate>& aggregates() { return aggregates_; }
  // These give the slot of the key.
  Slot add_key(const Expression* key);
  Slot add_output_as_key(const Expression* output, bool is_for_sets);
  // The sets hold positions in `keys`. Without any, all keys make one set.
  void set_sets(ast::List<ast::List<size_t>> sets, std::span<const Slot> keys, bool are_distinct);
  bool has_sets() const { return !sets_.empty(); }
  bool is_needed() const { return !aggregates_.empty() || has_keys(); }
  bool has_keys() const { return !keys_.empty() || has_sets(); }
  // Whether each row belongs to just one group, which its keys decide.
  bool has_plain_keys() const { return has_keys() && !has_sets(); }
  bool holds_aggregate(const Expression& expression) const;
  // Those in which it leaves each group.
  std::vector<Slot> slots() const;

  // The same value, computed from a group instead of a row. Fails with 42803 if it cannot be.
  const Expression* over_groups(const Expression& expression);

  // The reverse. Null if the value needs an aggregate.
  const Expression* over_rows(const Expression& expression) const;
  std::vector<const Expression*> keys() const;
  // The keys, and the arguments of the aggregates.
  std::vector<const Expression*> inputs() const;

  // Rows that give the same minima and maxima as all do. Null unless that is all that is wanted, and indexes
  // hold them in order.
  OperatorPointer read_only_extremes(Expressions pushed) const;
  // Then the joins must run once, and to their end.
  void note_side_effects() { has_side_effects_ = true; }
  // The order in which to read the rows, if the groups are too many for memory and an index gives one
  // cheaply.
  std::optional<OrderKey> key_to_batch_by(Expressions pushed) const;
  OperatorPointer plan(OperatorPointer rows, std::optional<OrderKey> presorted_key);
  Estimate estimate(const RowRequest& of_rows) const;

 private:
  const Assignment* find_key(const Expression& expression) const;
  bool lacks(const std::set<Slot>& set, Slot key) const {
    return optional_keys_.contains(key) && !set.contains(key);
  }
  const Expression* resolve_grouping_call(const Expression& node) const;
  void repeat_for_sets(Aggregation& aggregation);
  bool is_determined_by_keys(const SlotOrigin& origin) const;
  // Calls `visit` with the request for each one's row, for as long as that returns true.
  bool for_each_extreme(Expressions pushed, absl::FunctionRef<bool(const RowRequest&)> visit) const;
  // Nothing unless reading just those rows is possible, and cheaper.
  std::optional<double> cost_of_extremes(Expressions pushed) const;
  bool reads_one_table() const {
    return from_.relations().size() == 1 && from_.relations().front().table != nullptr;
  }

  const FromClause& from_;
  Planner& planner_;
  std::vector<Assignment> keys_;
  std::vector<Aggregate> aggregates_;
  std::vector<std::set<Slot>> sets_;
  std::set<Slot> named_keys_;     // Those of GROUP BY.
  std::set<Slot> optional_keys_;  // Those of them that some set lacks.
  const Expression* set_number_ = nullptr;
  bool has_side_effects_ = false;
};

}  // namespace spillway::sql
