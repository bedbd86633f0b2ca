#include "sql/executor/workspace.h"

#include "sql/catalog/engine_errors.h"

namespace spillway::sql {

std::unique_ptr<io::File> Workspace::temporary_file() { return or_fail(disk_.open_temporary(directory_)); }

void MemoryGrant::use(size_t bytes, std::string_view purpose) {
  if (use_within(bytes, workspace_.total_bytes_ / 2)) return;
  fail(sqlstate::out_of_memory, "{} needs more memory than a statement may have", purpose);
}

void MemoryGrant::release() {
  if (granted_ > 0) workspace_.granted_bytes_ -= granted_;
  granted_ = 0;
  used_ = 0;
}

bool MemoryGrant::extend(size_t limit) {
  if (used_ > limit) return false;
  const size_t wanted = used_ - granted_;
  if (workspace_.granted_bytes_.fetch_add(wanted) + wanted > workspace_.total_bytes_) {
    workspace_.granted_bytes_ -= wanted;
    return false;
  }
  granted_ = used_;
  return true;
}

}  // namespace spillway::sql
