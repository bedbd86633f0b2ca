// The entries of a WITH clause, and the statement that they belong to.
//   W1. An entry runs at most once, to its end, and its rows are kept until the statement ends.
//   W2. Those that write run first, in the order in which they stand. The others run when they are needed.
//   W3. All read through the statement's one view, so none sees what another has written, unless it
//       locks that row.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "sql/executor/command.h"
#include "sql/executor/operator.h"

namespace spillway::sql {

struct CommonTable {
  // An array of all the values of all its rows.
  Value values(Execution& execution) const;

  std::string name;
  ResultColumns columns;
  std::unique_ptr<Command> command;
  // They run first, lest the depths of all entries add up on the stack.
  std::vector<const CommonTable*> inputs;
  bool writes = false;
};

// Leaves each row in consecutive slots.
OperatorPointer scan_common_table(const CommonTable& table, Slot first);

std::unique_ptr<Command> with_common_tables(std::vector<std::unique_ptr<CommonTable>> tables,
                                            std::unique_ptr<Command> main);

}  // namespace spillway::sql
