// BoundQuery is a query whose names and types are settled, but not its operators. Its reader can thus push
// conditions and an order into it, and compare what that would cost.
//   BQ1. It refers to nothing in the parse tree. Whatever it locks or needs rights for was noted while
//        binding.
//   BQ2. It may be planned several times. Those plans share their slots, so only one may be under way at
//        once.
//   BQ3. Nothing is pushed into a query that is volatile or locks rows, and no condition that can fail: it
//        would be tried on rows that the query leaves out, perhaps for that very reason.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "sql/executor/operator.h"
#include "sql/executor/operators/lookahead.h"
#include "sql/planner/cost.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

struct Joined {
  OperatorPointer root;
  bool has_one_row = false;       // At most, for each start.
  size_t ordered_keys = 0;        // As in Estimate.
  LookaheadTargets entries = {};  // If it begins with lookups by the outer row.
};

// It leaves each result in consecutive slots.
struct PlannedQuery {
  OperatorPointer root;
  Slot first = 0;
  std::vector<ResultColumn> columns;
  std::function<Estimate()> estimate = {};  // Empty if nothing is known.
  LookaheadTargets entries = {};            // As in Joined.
  bool is_single_row = false;               // As BoundQuery::is_unique_by() no slot.
};

class BoundQuery {
 public:
  explicit BoundQuery(Planner& planner) : planner_(planner) {}
  virtual ~BoundQuery() = default;

  // The request is in terms of its output slots, and of values that stay fixed from each start on.
  Estimate estimate(const RowRequest& request);
  Joined plan(const RowRequest& request);

  // Whether the condition would be tested inside. Any other is tested on its results.
  virtual bool accepts(const Expression& /*condition*/) { return false; }
  virtual std::optional<double> distinct_values(size_t /*column*/) { return std::nullopt; }
  // Whether no two of its rows agree in all of these slots, and nothing is lost if it does not run.
  virtual bool is_unique_by(absl::FunctionRef<bool(Slot)> /*is_fixed*/) const { return false; }
  // For a reader that has marked all the outputs that it uses.
  virtual void drop_unused_outputs() {}

  bool holds(Slot slot) const { return slot >= first && slot < first + columns.size(); }
  const Expression* column(size_t position) const;

  Slot first = 0;
  std::vector<ResultColumn> columns;
  // From bind_operand(): for each column that is a literal or a parameter of unknown type, that value.
  std::vector<const Expression*> untyped;

 protected:
  // Replaces each of its outputs by what `source` gives for that position. Null if that ever is.
  const Expression* in_terms_of(const Expression& value,
                                absl::FunctionRef<const Expression*(size_t)> source) const;

  Planner& planner_;

 private:
  struct KnownEstimate {
    Conditions conditions;
    std::vector<OrderKey> order;
    const Expression* count;
    Estimate estimate;
  };

  // Whether that output numbers or ranks its rows, in the order in which it gives them.
  virtual bool ranks_rows(size_t /*column*/) const { return false; }
  // What the condition implies as `rank <= n`, so that no row can pass after one that fails this. Or null.
  const Expression* bound_on_rank(const Expression& condition) const;

  // What becomes of a request.
  struct Division {
    Conditions accepted;
    Conditions others;
    const Expression* rank_bound = nullptr;
    RowWindow limit;  // About as many rows as that lets through.
    RowRequest inner(const RowRequest& whole) const {
      return {accepted, whole.order, limit.count != nullptr ? limit : whole.window, whole.counts_groups};
    }
  };
  Division divide(const RowRequest& request);

  // These get only conditions that it accepts.
  virtual Estimate estimate_accepted(const RowRequest& request) = 0;
  virtual Joined plan_accepted(const RowRequest& request) = 0;

  std::vector<KnownEstimate> known_;
};

using BoundPointer = std::shared_ptr<BoundQuery>;

PlannedQuery plan_whole(const BoundPointer& query);
// For rows whose operators are made already.
BoundPointer as_bound_query(PlannedQuery query, Planner& planner);
// `outputs` go to consecutive slots from `first` on, and are computed from those of `input`.
BoundPointer with_outputs(BoundPointer input, Slot first, std::vector<ResultColumn> columns,
                          std::vector<Assignment> outputs, Planner& planner);

// Of so many rows that need only be passed on.
Estimate listed_rows(double rows);
// Whether it can be computed for any values in the slots that pass the test, without an error.
bool never_fails_on(const Expression& value, absl::FunctionRef<bool(Slot)> is_unchecked);

}  // namespace spillway::sql
