#pragma once

#include <cstddef>

#include "base/memory_budget.h"

namespace spillway::sql {

// For memory that a statement cannot do without. These fail with 53200 if the budget has no room.
void charge_memory(MemoryShare& share, size_t bytes);
[[nodiscard]] MemoryShare charge_memory(size_t bytes);

}  // namespace spillway::sql
