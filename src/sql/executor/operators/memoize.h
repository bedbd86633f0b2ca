// Memoize remembers the rows that a correlated query gave for its arguments, until the statement ends.
//   ME1. Arguments are the same only if their bytes are: 1.0 and 1.00 may well give different rows.
//   ME2. Only results that were read to their end are kept.
//   ME3. It gives up if its arguments seldom repeat, and keeps what it has if memory is short.
//   ME4. A statement that calls anything volatile remembers nothing. That may be set_config(), between two
//        runs of a query that reads the setting.
//   ME5. A result serves only under the settings that it was computed with. A trigger may change those, and
//        so may a client between two fetches from a cursor.
#pragma once

#include <vector>

#include "sql/executor/operator.h"

namespace spillway::sql {

struct Memoize final : Operator {
  struct Results {
    Slot first;
    size_t width;
    bool ends_at_first_row = false;  // For EXISTS.
  };

  Memoize(OperatorPointer rows, std::vector<Slot> argument_slots, Results results, Slot flag);

  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override { return 1 + input->depth(); }

  OperatorPointer input;
  std::vector<Slot> arguments;
  std::vector<Slot> slots;
  bool ends_at_first_row;
  Slot hit_flag;  // True while nearly all starts are answered from memory, so that prefetching would be
                  // wasted.
};

}  // namespace spillway::sql
