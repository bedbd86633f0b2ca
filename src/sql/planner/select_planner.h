// SelectPlanner is the BoundQuery of one SELECT. Other code reaches it through select.h.
#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "sql/planner/clause.h"
#include "sql/planner/grouping.h"
#include "sql/planner/locking.h"
#include "sql/planner/select.h"
#include "sql/planner/set_calls.h"
#include "sql/planner/where_clause.h"
#include "sql/planner/windows.h"
#include "sql/planner/with.h"

namespace spillway::sql {

class SelectPlanner final : public BoundSelect {
 public:
  SelectPlanner(const ast::SelectStmt& select, Planner& planner);
  void bind_targets();
  std::vector<const Expression*> take_untyped_targets();
  void bind_other_clauses(std::span<const Type> destinations);
  bool accepts(const Expression& condition) override;
  std::optional<double> distinct_values(size_t position) override;
  bool is_unique_by(absl::FunctionRef<bool(Slot)> is_fixed) const override;
  void drop_unused_outputs() override;
  std::optional<Conditions> decorrelate(const EnclosingQuery& passed, size_t kept_outputs) override;
  std::optional<Conditions> outputs_over_arguments(const EnclosingQuery& passed) const override;

 private:
  struct SortedTarget {
    bool operator==(const SortedTarget&) const = default;
    size_t target;
    bool descending;
    bool nulls_first;
  };

  // What is asked of the joins, for some request of the query's reader.
  struct Demand {
    RowRequest request() const {
      return {conditions, group_order ? std::span(&*group_order, 1) : order, window, counts_groups};
    }

    Conditions conditions;
    std::vector<SortedTarget> sorted;  // The query's own order, or else its reader's.
    std::vector<OrderKey> order = {};  // Over the rows of the joins.
    RowWindow window = {};
    bool counts_groups = false;
    std::optional<OrderKey> group_order = {};  // In place of `order`, and only for the sake of the grouping.
  };

  bool is_grouped() const { return grouping_.is_needed() || having_ != nullptr; }

  // select_binding.cc
  bool has_arguments() const;
  void bind_outputs();
  void add_conditions(WhereClause& where);
  Clause with_aggregates(std::string_view title);
  Clause for_outputs(std::string_view title);
  void resolve_target_types(std::span<const Type> destinations);
  std::optional<size_t> find_output(const ast::Expr& node, std::string_view clause) const;
  size_t find_or_add_target(const Expression* value);
  void bind_order_key(const ast::SortItem& key);
  void bind_distinct_keys();
  Slot bind_group_key(const ast::Expr& node);
  const Expression* bind_row_count(const ast::Expr* node, std::string_view clause);

  // select_pushdown.cc
  void test_keys_before_grouping();
  bool ranks_rows(size_t position) const override;
  bool windows_leave_sorted(std::span<const SortedTarget> sorted) const;
  void add_demand_of_windows(const RowRequest& request, Demand& demand) const;
  RowWindow window_for(const RowRequest& request, const Demand& demand) const;
  bool is_transparent() const;
  const Expression* source_of(size_t target) const;
  const Expression* over_source(const Expression& value) const;
  std::vector<SortedTarget> as_targets(std::span<const OrderKey> order) const;
  Demand demand_for(const RowRequest& request) const;
  size_t common_keys(const std::vector<SortedTarget>& sorted, const RowRequest& request) const;
  Estimate estimate_accepted(const RowRequest& request) override;

  // select_decorrelation.cc
  bool is_correlated_only_by_conditions(absl::FunctionRef<bool(Slot)> is_argument, bool keeps_output) const;

  // select_operators.cc
  Joined plan_accepted(const RowRequest& request) override;
  [[gnu::noinline]] void add_later_steps(Joined& rows, Demand& demand);
  bool counts_as_sorted(bool is_sorted, bool has_one_row) const;
  std::vector<Assignment> postpone_outputs();
  const Expression* volatile_key_like(const Expression& node);
  OperatorPointer with_groups_and_windows(OperatorPointer rows, const Demand& demand, bool is_presorted);
  OperatorPointer with_outputs_computed(OperatorPointer rows, std::vector<Assignment> outputs,
                                        std::optional<std::vector<Slot>> input_slots) const;
  const Expression* output(size_t target);
  OperatorPointer with_distinct(OperatorPointer input);
  OperatorPointer with_first_of_each(OperatorPointer input);
  OperatorPointer with_sort(OperatorPointer input, std::span<const SortedTarget> order);
  std::vector<Slot> sorted_slots() const;
  OperatorPointer with_locks(OperatorPointer input);

  const ast::SelectStmt& select_;  // Only while binding (BQ1).
  const size_t earlier_side_effects_;
  WithScope with_;
  FromClause from_;
  Grouping grouping_;
  Windows windows_;
  SetCalls sets_;
  const bool is_union_;
  bool is_distinct_;
  NamedValues targets_;  // The visible ones, and then those that only ORDER BY needs.
  size_t visible_ = 0;
  const Expression* having_ = nullptr;
  std::vector<SortedTarget> order_;
  size_t distinct_keys_ = 0;  // How many of those DISTINCT ON has.
  RowWindow window_;
  size_t tie_keys_ = 0;  // How many keys of the order WITH TIES compares.
  std::vector<RowLock> locks_;
  Conditions rechecks_;              // For the semi joins.
  std::vector<Assignment> outputs_;  // One for each target, and then what postponed outputs read.
  bool has_side_effects_ = false;
  bool is_correlated_in_from_ = false;
  bool is_decorrelated_ = false;
};

}  // namespace spillway::sql
