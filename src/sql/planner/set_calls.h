// SetCalls plans the calls of functions that return sets, in one select list or one item of FROM.
#pragma once

#include <vector>

#include "sql/executor/operators/sources.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

class SetCalls {
 public:
  explicit SetCalls(Planner& planner) : planner_(planner) {}

  // Returns the column in which its values appear.
  const Expression* add(const SetCall& set);
  // The column that numbers the rows of each expansion.
  const Expression* ordinality();
  bool empty() const { return outputs_.empty(); }
  const Expression& first_call() const { return *outputs_.front().set.call; }
  bool is_read_by(const Expression& expression) const;

  void rewrite_arguments(absl::FunctionRef<const Expression*(const Expression&)> replacement);
  // At each start it expands the sets for the row that is in the frame.
  OperatorPointer plan();
  // Of the functions.
  std::vector<const Expression*> calls() const;

 private:
  Planner& planner_;
  std::vector<FunctionScan::Output> outputs_;
  std::optional<Slot> ordinality_;
};

}  // namespace spillway::sql
