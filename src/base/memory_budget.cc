#include "base/memory_budget.h"

namespace spillway {

void MemoryBudget::exchange(size_t returned_bytes, size_t taken_bytes) {
  used_bytes_ += taken_bytes - returned_bytes;  // May wrap, to subtract.
}

// Of two racing requests the later sees the earlier in its second look. The first look keeps a
// hopeless request from crowding others out meanwhile.
bool MemoryBudget::try_take(size_t bytes, MemoryNeed need) {
  if (!has_room(bytes, need)) return false;
  exchange(0, bytes);
  if (used_bytes() <= limit_bytes_) return true;
  exchange(bytes, 0);
  return false;
}

}  // namespace spillway
