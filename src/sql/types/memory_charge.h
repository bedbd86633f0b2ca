// Where a statement fails for want of memory. The heap counts all that it allocates, and refuses large
// blocks by itself (base/memory_account.h). Small ones add up, and are noticed wherever the statement
// checks for interrupts. So most code needs nothing from here.
#pragma once

#include <cstddef>

#include "base/memory_account.h"
#include "sql/types/error.h"

namespace spillway::sql {

// 53200.
SqlError out_of_memory_error();

// How far beyond its share a connection may be when a statement begins, and while one runs. The
// difference lets it run the ROLLBACK or DEALLOCATE that frees memory.
inline constexpr size_t grace_between_statements_bytes = 4 * KiB;
inline constexpr size_t grace_within_statement_bytes = 24 * KiB;

inline bool is_out_of_memory(size_t grace_bytes) {
  MemoryAccount* account = MemoryContext::current().account;
  return account != nullptr && account->is_overdrawn(grace_bytes);
}

// For memory that a C library is about to take. Fails if there is no room.
[[nodiscard]] MemoryReservation reserve_memory(size_t bytes);

}  // namespace spillway::sql
