// Command is a planned statement of any kind.
//   C1. It is immutable: sessions on different workers run it at once, each with its own Execution.
//   C2. It may point into the parse tree, the Schema and the Planner's arena. Its plan keeps them.
#pragma once

#include <utility>

#include "sql/state/client.h"

namespace spillway::sql {

class Execution;
class Explanation;
class OperationList;

class Command {
 public:
  explicit Command(ResultColumns columns = {}) : columns_(std::move(columns)) {}
  virtual ~Command() = default;

  const ResultColumns& columns() const { return columns_; }

  // A transaction is open. Rows go to `rows`, which need not be the client.
  virtual Completion run(Execution& execution, RowSink& rows) const = 0;

  virtual void explain(Explanation& /*explanation*/) const {}
  // Appends operations that do the same as run(). If it returns false, the list is of no use.
  virtual bool flatten(OperationList& /*list*/) const { return false; }

 private:
  ResultColumns columns_;
};

}  // namespace spillway::sql
