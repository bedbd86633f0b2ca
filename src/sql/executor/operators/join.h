// Every join is a loop. Its inner side is started once for each outer row, and looks that row's
// values up in an index or a hash table, or reads everything again.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "sql/executor/key_search.h"
#include "sql/executor/operator.h"

namespace spillway::sql {

// A semi join gives each outer row that has a match, once. An anti join gives those that have none.
enum class JoinKind : uint8_t { inner, left, semi, anti };

struct NestedLoop final : Operator {
  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override { return 1 + std::max(outer->depth(), inner->depth()); }
  bool is_parallel_safe(Execution& owner) const override {
    return inner->is_shared_lookup(owner) && outer->is_parallel_safe(owner);
  }

  OperatorPointer outer;
  OperatorPointer inner;
  JoinKind kind = JoinKind::inner;
  std::vector<Slot> inner_slots;  // Set to NULL for an outer row that comes without an inner one.
};

// Reads its input once, and at each start gives the rows whose key equals the probe's.
struct HashLookup final : Operator {
  // Another way to the rows of one probe. It serves the first starts, so that a wrong guess of how many there
  // will be costs little, and all starts if the table does not fit into memory.
  struct Fallback {
    OperatorPointer lookup;
    uint64_t first_starts = 0;
  };

  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override;
  size_t depth() const override {
    return 1 + std::max(input->depth(), fallback ? fallback->lookup->depth() : 0);
  }
  bool is_shared_lookup(Execution& owner) const override;

  OperatorPointer input;
  std::vector<Slot> slots;
  std::vector<KeyPart> key;
  std::vector<KeyPart> probe;
  Slot handle = 0;                     // For the address of its JoinTable. Zero until that is built.
  const Expression* filter = nullptr;  // For the rows that the table gives.
  bool keeps_duplicates = true;
  // Then all runs of a correlated subquery share one table. The input must not depend on the outer query.
  bool lasts_for_statement = false;
  std::optional<Fallback> fallback;
  const Expression* condition = nullptr;  // What the key and the probe stand for, for EXPLAIN.
};

}  // namespace spillway::sql
