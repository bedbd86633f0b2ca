// Query is the command of a SELECT: a tree of operators that leaves its result in consecutive slots.
#pragma once

#include "sql/executor/command.h"
#include "sql/executor/explanation.h"
#include "sql/executor/operator.h"

namespace spillway::sql {

class Query final : public Command {
 public:
  Query(OperatorPointer root, Slot first, std::vector<ResultColumn> columns)
      : Command(std::move(columns)), root_(std::move(root)), first_(first) {}

  static Completion completion(uint64_t rows) { return {"SELECT", rows}; }

  const Operator& root() const { return *root_; }
  std::span<const Value> row_in(Execution& execution) const {
    return {execution.frame() + first_, columns()->size()};
  }

  Completion run(Execution& execution, RowSink& sink) const override {
    const std::span<const Value> row = row_in(execution);
    const std::unique_ptr<Rows> rows = root_->open(execution);
    uint64_t count = 0;
    for (rows->start(); rows->next(); ++count) sink.row(row);
    return completion(count);
  }

  void explain(Explanation& explanation) const override { explanation.root(*root_); }
  bool flatten(OperationList& list) const override;

 private:
  OperatorPointer root_;
  Slot first_;
};

// A subquery within an expression.
class InnerQuery final : public Subquery {
 public:
  InnerQuery(OperatorPointer root, Slot first, std::vector<Slot> argument_slots)
      : root_(std::move(root)), first_(first), argument_slots_(std::move(argument_slots)) {}

  void set_root(OperatorPointer root) { root_ = std::move(root); }
  const Operator& root() const { return *root_; }

  void pass(Expressions arguments, EvaluationContext& context) const override {
    for (size_t i = 0; i < arguments.size(); ++i) {
      Execution::of(context).frame()[argument_slots_[i]] = arguments[i]->evaluate(context);
    }
  }

  void run(EvaluationContext& context, absl::FunctionRef<bool(const Value*)> consume) const override {
    check_stack_depth();
    Execution& execution = Execution::of(context);
    const std::unique_ptr<Rows> rows = root_->open(execution);
    for (rows->start(); rows->next();) {
      if (!consume(execution.frame() + first_)) return;
    }
  }

 private:
  OperatorPointer root_;
  Slot first_;
  std::vector<Slot> argument_slots_;
};

}  // namespace spillway::sql
