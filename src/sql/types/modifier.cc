#include "sql/types/modifier.h"

#include "sql/types/error.h"

namespace spillway::sql {

void integer_out_of_range(TypeId integer_type) {
  fail(sqlstate::numeric_value_out_of_range, "{} out of range", to_string(integer_type));
}

}  // namespace spillway::sql
