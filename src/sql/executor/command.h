// Command is a planned statement of any kind.
//   C1. It is immutable: sessions on different workers run it at once, each with its own Execution.
//   C2. It may point into the parse tree, the Schema and the Planner's arena. Its plan keeps them.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "sql/state/client.h"

namespace spillway::sql {

class Execution;
class Explanation;
class OperationList;

using ResultColumns = std::optional<std::vector<ResultColumn>>;  // Absent if it returns no rows.

// Whether a client that was told of the one reads rows of the other rightly. Types are not enough: when
// (debit, credit) becomes (credit, fee), it would take the credit for the debit.
inline bool same_columns(const ResultColumns& left, const ResultColumns& right) {
  if (!left || !right) return !left && !right;
  return std::ranges::equal(*left, *right, [](const ResultColumn& one, const ResultColumn& other) {
    return one.type == other.type && one.name == other.name;
  });
}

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
