// The nodes that compare a row with the rows of a subquery, as in `(a, b) IN (SELECT ...)`.
// Such a subquery gives each of its rows as one packed value, which only these nodes read.
#pragma once

#include "sql/expression/expression.h"

namespace spillway::sql {

// The conversion that makes that value.
const Expression* make_packed_row(Expressions fields, Arena& arena);
bool is_packed_row(const Expression& conversion);
// The order of a set of them. Those with a NULL come last.
bool packed_row_precedes(const Expression& conversion, Value left, Value right);

const Expression* make_packed_field(const Expression* row, size_t position, Arena& arena);
// The same for a row that has been computed before, and left in that column.
const Expression* make_field_of_computed_row(const Expression& row, uint32_t column, size_t position,
                                             Arena& arena);
// An array of that field of all rows of a set.
const Expression* make_field_list(const Expression* set, size_t position, Arena& arena);

// Its arguments are the fields, and then the set.
const Expression* make_row_membership(Expressions fields, const Expression* set, Arena& arena);
bool is_row_membership(const Expression& node);

}  // namespace spillway::sql
