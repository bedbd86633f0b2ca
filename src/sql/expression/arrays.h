// The nodes that make arrays.
#pragma once

#include "sql/expression/expression.h"

namespace spillway::sql {

const Expression* make_array(Type element, Expressions elements, Arena& arena);
// `conversion` reads an element as column 0.
const Expression* make_array_cast(const Expression* array, const Expression* conversion, Arena& arena);

Value convert_element(const Expression& conversion, Value element, EvaluationContext context);
Value sorted_array(Type element, Value array, Arena& arena);

}  // namespace spillway::sql
