#include "sql/executor/workspace.h"

#include "sql/catalog/engine_errors.h"

namespace spillway::sql {

void MemoryGrant::use(size_t bytes, std::string_view purpose) {
  if (is_within_step(bytes) || grow_within(workspace_.memory_.limit_bytes() / 2, MemoryNeed::refusable))
    return;
  fail(sqlstate::out_of_memory, "{} needs more memory than a statement may have", purpose);
}

// A quarter of the memory is left to those who cannot spill.
size_t MemoryGrant::fair_share() const {
  const size_t for_all = workspace_.memory_.limit_bytes() / 4 * 3;
  const size_t of_others = workspace_.memory_.used_bytes() - share_.bytes();
  return (for_all - std::min(for_all, of_others)) / 2;
}

void MemoryGrant::release() {
  share_.resize(0);
  spillable_.resize(0);
  used_bytes_ = 0;
}

}  // namespace spillway::sql
