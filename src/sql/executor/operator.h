// A query is a tree of operators, each of which pulls rows from those below it.
//   O1. An Operator is part of a plan, and immutable. All that changes is in the Rows that it opens.
//   O2. Rows leaves each row in slots of the frame. They and their bytes hold until its next call,
//       so a portal can stop between any two rows.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "sql/executor/execution.h"
#include "sql/executor/profile.h"
#include "sql/expression/expression.h"

namespace spillway::sql {

class Explanation;

class Rows {
 public:
  virtual ~Rows() = default;

  // Goes to before the first row. A join calls it again for each row of its outer side.
  virtual void start() = 0;
  // Once it has returned false, it is not called again before start().
  virtual bool next() = 0;
};

class Operator {
 public:
  virtual ~Operator() = default;

  std::unique_ptr<Rows> open(Execution& execution) const {
    Profile* const profile = execution.profile();
    return profile == nullptr ? make_rows(execution) : profile->measure(*this, make_rows(execution));
  }
  virtual void explain(Explanation& explanation) const = 0;

 private:
  virtual std::unique_ptr<Rows> make_rows(Execution& execution) const = 0;
};

using OperatorPointer = std::unique_ptr<Operator>;

struct Assignment {
  Slot slot;
  const Expression* value;
};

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

// The parser bounds how deeply queries nest. But an entry of WITH runs inside the next that reads it, and a
// window inside the sort of the next, so their depths add up. They call this, which fails with 54001 in good
// time.
void check_stack_depth();

// Copy slots into bytes that need no other memory, and back. The bytes never leave the process.
void pack_slots(const Value* frame, std::span<const Slot> slots, std::string& packed);
void unpack_slots(Bytes packed, std::span<const Slot> slots, Value* frame);

}  // namespace spillway::sql
