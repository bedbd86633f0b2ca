// The nodes that make arrays, and take them apart.
#pragma once

#include <vector>

#include "sql/expression/expression.h"
#include "sql/types/array.h"

namespace spillway::sql {

const Expression* make_array(Type element, Expressions elements, Arena& arena);
// `conversion` reads an element as column 0.
const Expression* make_array_cast(const Expression* array, const Expression* conversion, Arena& arena);
// NULL if the subscript is out of bounds.
const Expression* make_slice(const Expression* array, const Expression* first, const Expression* last,
                             Arena& arena);
const Expression* make_subscript(const Expression* array, const Expression* subscript, Arena& arena);

std::vector<Value> elements_of(Array array);
Value convert_element(const Expression& conversion, Value element, EvaluationContext context);
Value sorted_array(Type element, Value array, Arena& arena);

}  // namespace spillway::sql
