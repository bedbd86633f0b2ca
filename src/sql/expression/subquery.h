// The nodes around subqueries. Their arguments are the values of the outer query that they refer to. One
// without any runs at most once for a statement, when its result is first needed.
#pragma once

#include "sql/expression/expression.h"

namespace spillway::sql {

const Expression* make_exists(const Subquery& subquery, Expressions arguments, Arena& arena);
// NULL if there is no row; 21000 if there are several.
const Expression* make_scalar_subquery(const Subquery& subquery, Expressions arguments, Type type,
                                       Arena& arena);
// A sorted array of the results of `conversion`, which reads each row as column 0.
const Expression* make_subquery_set(const Subquery& subquery, Expressions arguments,
                                    const Expression* conversion, Arena& arena);

}  // namespace spillway::sql
