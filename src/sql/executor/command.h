// Command is a planned statement of any kind.
//   C1. It is immutable: sessions on different workers run it at once, each with its own Execution.
//   C2. It may point into the parse tree, the Schema and the Planner's arena. Its plan keeps them.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "sql/executor/client.h"

namespace spillway::sql {

class Execution;
class Explanation;

using ResultColumns = std::optional<std::vector<ResultColumn>>;  // Absent if it returns no rows.

inline bool same_types(const ResultColumns& left, const ResultColumns& right) {
  if (!left || !right) return !left && !right;
  return std::ranges::equal(*left, *right, {}, &ResultColumn::type, &ResultColumn::type);
}

class Command {
 public:
  explicit Command(ResultColumns columns = {}) : columns_(std::move(columns)) {}
  virtual ~Command() = default;

  const ResultColumns& columns() const { return columns_; }

  // A transaction is open. Rows go to `rows`, which need not be the client.
  virtual Completion run(Execution& execution, RowSink& rows) const = 0;

  virtual void explain(Explanation& /*explanation*/) const {}

 private:
  ResultColumns columns_;
};

}  // namespace spillway::sql
