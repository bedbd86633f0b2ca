// A query is a tree of operators, each of which pulls rows from those below it.
//   O1. An Operator is part of a plan, and immutable. All that changes is in the Rows that it opens.
//   O2. Rows leaves each row in slots of the frame. They and their bytes hold until its next call,
//       so a portal can stop between any two rows.
//   O3. A query's tree is at most max_operator_depth deep, since opening, running, explaining and
//       destroying it all recurse.
//   O4. Where one tree runs inside another, which a subquery and an entry of WITH do, their depths add up.
//       There check_stack_depth() demands room for a whole tree, with the deepest expression at its end.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sql/executor/execution.h"
#include "sql/executor/profile.h"
#include "sql/expression/expression.h"

namespace spillway::sql {

class Explanation;
class OperationList;

// A FROM list takes two or three levels for each table, and a chain of UNIONs four for each link.
inline constexpr size_t max_operator_depth = 5000;

class Rows {
 public:
  virtual ~Rows() = default;

  // Goes to before the first row. A join calls it again for each row of its outer side.
  virtual void start() = 0;
  // Once it has returned false, it is not called again before start().
  virtual bool next() = 0;
  // Only a hint, between two rows: those that others have deleted since the snapshot are of no use.
  virtual void pass_over_erased() {}
};

class Operator {
 public:
  virtual ~Operator() = default;

  std::unique_ptr<Rows> open(Execution& execution) const {
    Profile* const profile = execution.profile();
    return profile == nullptr ? make_rows(execution) : profile->measure(*this, make_rows(execution));
  }
  virtual void explain(Explanation& explanation) const = 0;
  // The most operators on a path down from this one.
  virtual size_t depth() const = 0;
  // Whether helpers may each run a copy of it, over their shares of one scan (operators/scan_helpers.h). Then
  // each of its rows comes from one row of one Scan, by expressions that are parallel safe and by hash
  // tables that the owner has built by now.
  virtual bool is_parallel_safe(Execution& /*owner*/) const { return false; }
  // Whether they may start it any number of times, since it only reads such a table.
  virtual bool is_shared_lookup(Execution& /*owner*/) const { return false; }
  // As Command::flatten(), for an operator that gives one row at most.
  virtual bool flatten(OperationList& /*list*/) const { return false; }

 private:
  virtual std::unique_ptr<Rows> make_rows(Execution& execution) const = 0;
};

using OperatorPointer = std::unique_ptr<Operator>;

size_t deepest_of(std::span<const OperatorPointer> operators);

struct Assignment {
  Slot slot;
  const Expression* value;
};

// Whether any task may evaluate it, any number of times, while the session waits. Null is safe, and so is
// a subquery whose result the owner already has.
bool is_parallel_safe(const Expression* expression, Execution& owner);
bool is_parallel_safe(std::span<const Assignment> assignments, Execution& owner);

// Evaluates expressions for one operator. Results hold until reset().
class Evaluation {
 public:
  explicit Evaluation(Execution& execution)
      : frame_(execution.frame()), context_(execution.context(arena_)) {}
  Evaluation(const Evaluation&) = delete;
  Evaluation& operator=(const Evaluation&) = delete;

  EvaluationContext& context() { return context_; }
  Arena& arena() { return arena_; }
  void reset() { arena_.reset(); }

  Value operator()(const Expression& expression) { return expression.evaluate(context_); }
  // A null condition always holds.
  bool holds(const Expression* condition) { return condition == nullptr || condition->holds(context_); }
  void assign(std::span<const Assignment> assignments) {
    for (const auto& [slot, value] : assignments) frame_[slot] = value->evaluate(context_);
  }

 private:
  Value* frame_;
  Arena arena_;
  EvaluationContext context_;
};

// These fail with 54001 (O3, O4).
void check_depth(const Operator& root);
void check_stack_depth();

// Copy slots into bytes that need no other memory, and back. The bytes never leave the process.
void pack_slots(const Value* frame, std::span<const Slot> slots, std::string& packed);
// Returns how many bytes it has read.
size_t unpack_slots(Bytes packed, std::span<const Slot> slots, Value* frame);

}  // namespace spillway::sql
