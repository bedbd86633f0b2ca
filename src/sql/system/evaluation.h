// Evaluation is the state of one running catalog query. Every column in every FROM has a slot in
// one frame, so a subquery sees the current row of the queries around it at no cost.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "sql/executor/execution.h"
#include "sql/expression/expression.h"

namespace spillway::sql::system {

using Row = std::vector<Value>;
using Rows = std::vector<Row>;
using SharedRows = std::shared_ptr<const Rows>;

class Evaluation {
 public:
  Evaluation(Execution& execution, size_t slots);
  Evaluation(const Evaluation&) = delete;
  Evaluation& operator=(const Evaluation&) = delete;

  static Evaluation& of(EvaluationContext& context) { return *static_cast<Evaluation*>(context.execution); }

  Execution& execution() const { return execution_; }
  const Schema& schema() const { return execution_.schema(); }
  Arena& arena() { return arena_; }
  Value* frame() { return frame_.data(); }

  Value value_of(const Expression& expression) { return expression.evaluate(context_); }
  Row values_of(Expressions expressions);
  Value text(std::string_view text) { return Value::of_bytes(arena_.copy(text)); }

  // Every loop calls poll(), and every result grows through add(), which bounds its memory.
  void poll();
  void add(Rows& rows, Row row);

  // Rows that last while the query runs, by the address of whatever they belong to.
  SharedRows& rows_of(const void* owner) { return rows_[owner]; }

  // A group puts each of its rows in the frame in turn, and calls its argument.
  using Group = std::function<void(absl::FunctionRef<void()>)>;
  // Returns the one that it replaces.
  const Group* set_group(const Group* group) { return std::exchange(group_, group); }
  void for_each_in_group(absl::FunctionRef<void()> visit);

 private:
  Execution& execution_;
  Arena arena_;
  Row frame_;
  EvaluationContext context_;
  std::map<const void*, SharedRows> rows_;
  const Group* group_ = nullptr;
};

// Anything that yields rows. It is run afresh each time, so it may depend on the frame.
struct Query {
  std::vector<ResultColumn> columns;
  std::function<SharedRows(Evaluation&)> run;
};

}  // namespace spillway::sql::system
