// The entries of a WITH clause, and the query or statement that they belong to.
//   W1. An entry runs at most once for each start of that query, and all its readers share its rows.
//   W2. Those that write run to their end, in the order in which they stand, and as a rule before the query.
//       The others run only as far as they are read, so a LIMIT ends an endless recursion.
//   W3. All read through the statement's one view, so none sees what another has written.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sql/executor/command.h"
#include "sql/executor/operator.h"

namespace spillway::sql {

struct CommonTable {
  enum class Runs : uint8_t { when_read, first, last };

  std::string name;
  std::shared_ptr<const Command> command;  // A Query, unless it writes.
  Slot handle = 0;                         // While it runs, this slot leads to its rows.
  bool writes = false;
  // Then it runs to its end when it is first read. Otherwise it could meet rows that the statement has
  // changed.
  bool may_lock = false;
  // Then its rows must fit in memory. A cycle in the data makes a recursion endless, and that should fail in
  // a moment, and not when it has filled the disk.
  bool is_recursive = false;
  Runs runs = Runs::when_read;
};

using CommonTables = std::vector<CommonTable>;

// Leaves each row in consecutive slots. `handle` is that of a CommonTable or a RecursiveUnion.
OperatorPointer scan_common_table(std::string name, Slot handle, Slot first);

// For a query whose entries do not write.
OperatorPointer with_common_tables(CommonTables tables, OperatorPointer main);
std::unique_ptr<Command> with_common_tables(CommonTables tables, std::unique_ptr<Command> main);

// The rows of `seed`, and then those of `step` for as long as it yields any. In each round, `handle` leads to
// the rows of the round before. Both inputs leave their rows in the slots from `first` on.
struct RecursiveUnion final : Operator {
  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override { return 1 + std::max(seed->depth(), step->depth()); }

  OperatorPointer seed;
  OperatorPointer step;
  Slot handle = 0;
  Slot first = 0;
  std::vector<Type> types;
  bool is_distinct = false;
};

}  // namespace spillway::sql
