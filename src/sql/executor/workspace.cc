#include "sql/executor/workspace.h"

#include "sql/catalog/engine_errors.h"

namespace spillway::sql {

void MemoryGrant::use(size_t bytes, std::string_view purpose) {
  if (use_within(bytes, workspace_.memory_.limit_bytes() / 2, MemoryNeed::refusable)) return;
  fail(sqlstate::out_of_memory, "{} needs more memory than a statement may have", purpose);
}

void MemoryGrant::release() {
  share_.resize(0);
  used_bytes_ = 0;
}

}  // namespace spillway::sql
