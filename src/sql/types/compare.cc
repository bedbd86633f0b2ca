#include "sql/types/compare.h"

#include "sql/types/descriptor.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {

int compare(Type type, Value left, Value right) {
  check_for_interrupts();
  if (left.is_null() || right.is_null()) return (left.is_null() ? 1 : 0) - (right.is_null() ? 1 : 0);
  return order_of(type).compare(type, left, right);
}

bool is_ordered_as_integer(Type type) { return order_of(type).recovery.value == KeyRecovery::integer; }

}  // namespace spillway::sql
