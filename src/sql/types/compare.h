// The order of values, under the C collation.
//   O1. NULL equals NULL and follows everything else, as in ORDER BY and GROUP BY.
//   O2. Equal values may differ in their bytes: 1.0 and 1.00, '1 day' and '24 hours',
//       or char values with different padding.
//   O3. The three integer types may be mixed freely.
#pragma once

#include "sql/types/type.h"
#include "sql/types/value.h"

namespace spillway::sql {

// Negative, zero or positive.
int compare(Type type, Value left, Value right);

// Whether the order of the type's values is that of Value::integer().
bool is_ordered_as_integer(Type type);

}  // namespace spillway::sql
