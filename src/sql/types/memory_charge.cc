#include "sql/types/memory_charge.h"

namespace spillway::sql {

SqlError out_of_memory_error() {
  SqlError error(sqlstate::out_of_memory, "out of memory");
  error.detail = "The connection, or its user, would have more than its share of the server's memory.";
  error.hint = "Close prepared statements and cursors, or run fewer large statements at once.";
  return error;
}

MemoryReservation reserve_memory(size_t bytes) {
  MemoryReservation reservation;
  if (!reservation.try_resize(bytes, MemoryNeed::refusable)) throw out_of_memory_error();
  return reservation;
}

}  // namespace spillway::sql
