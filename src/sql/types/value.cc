#include "sql/types/value.h"

namespace spillway::sql {

Value Value::of_long_numeric(const Numeric& number, Arena& arena) {
  const std::string_view text = arena.copy((number.coefficient < 0 ? '-' : '+') + number.long_digits);
  return of_scaled(of_bytes(text), number.scale);
}

Numeric Value::long_numeric() const {
  return {bytes().front() == '-' ? -1 : 1, scale(), std::string(bytes().substr(1))};
}

}  // namespace spillway::sql
