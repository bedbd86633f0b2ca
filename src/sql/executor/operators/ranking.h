// The window functions that number rows.
#pragma once

#include <vector>

#include "sql/executor/key_search.h"
#include "sql/executor/operator.h"

namespace spillway::sql {

enum class RankingFunction : uint8_t { row_number, rank, dense_rank };

// Its input is sorted by the partition and then by the order.
struct Ranking final : Operator {
  struct Output {
    RankingFunction function;
    Slot slot;
  };

  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override { return 1 + input->depth(); }

  OperatorPointer input;
  std::vector<KeyPart> partition;
  std::vector<KeyPart> order;
  std::vector<Output> outputs;
};

}  // namespace spillway::sql
