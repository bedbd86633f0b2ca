#include "sql/types/memory_charge.h"

#include "sql/types/error.h"

namespace spillway::sql {

void charge_memory(MemoryShare& share, size_t bytes) {
  if (share.try_resize(bytes, MemoryNeed::refusable)) return;
  fail(sqlstate::out_of_memory, "the memory that all statements share has no room for {} more",
       format_size(bytes - share.bytes()));
}

MemoryShare charge_memory(size_t bytes) {
  MemoryShare share;
  charge_memory(share, bytes);
  return share;
}

}  // namespace spillway::sql
